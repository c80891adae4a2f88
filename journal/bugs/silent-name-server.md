# An outage that took the name server stopped SMB, and split the pair

**Found by.** An independent pilot with real programs found the first. The second came from listing what else a cut-off filer asks across the link.

**How it showed.** With the name server behind the link, each logon took 40 s and the health check failed. A filer that restarted in the outage never found its partner, so no save had a second copy.

**Cause.** `smbd` resolves its own host name for each connection. And each dial of `partner_address` resolved that name, which the manual's deployment uses.

**Fix.** Samba's namespace has a hosts file with the machine's name, and without a domain it uses no DNS at all. A filer stores the addresses of its partner, and dials those and the name in turn.

**Options.** Requiring an IP address in `partner_address` would break the documented deployment. Dialing the stored addresses only after a failed lookup would add the resolver's timeouts, 10 s or more, to each failover.

**What else crosses the link.** The hub's names and the object store matter only while the link works. Nothing waits for a time server: leases use the monotonic clock. A domain user's logon needs a controller, as documented.
A host name in `listen`, `metrics_listen` or `console.listen` is resolved at each start, so it must be in `/etc/hosts`; `join` writes none.

**Cost.** Samba sees a change of `/etc/hosts` only when it starts again.

**Test.** `silent_name_server_stops_smb`, `silent_name_server_splits_pair`, and `TestDomainUsers`, whose host name is now only in DNS when the controller disappears.
