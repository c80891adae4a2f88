# Console accounts and requests to other offices are part of the firm's settings

Every console had one password with all rights, and `end-session` needed root on the filer of the office that held the file.

## Accounts

An account is a name, a role and a proof: the hash of a password, or a SID. A login keeps the proofs that it has shown, and each request looks them up in the present settings.
So a removal or a new role needs no list of sessions, and works in an outage.

Passwords are generated, because their hashes are on every filer's disk. A chosen password would need a slow hash, and then a limit on the CPU time that wrong logins can take from a serving filer.

| How a domain password is checked | Outcome |
|---|---|
| An LDAP bind | Rejected. It needs the controller's address and certificate, besides the join that the filer already has. |
| `wbinfo --authenticate` | Rejected. The password would be in a command line. |
| **An SMB logon to the filer's own Samba** | Chosen. winbind then has the user's groups. A standby runs no Samba, so it admits only local accounts. |

The outcome of an action was kept under an ID in the page's address. It can now hold a new password, so it is also keyed by the login.

## Ending a session in another office

A flag on the hub's recall would be faster, but would add a case to the lease protocol, and a shared `flock` has leases of its own. The request is instead a record in the settings, which the holder's office
reads within 2 s and answers in the same place. It then runs the same code as the local command. That costs three revisions of the settings, which every filer downloads, so it suits only actions at a person's pace.
A request first named only the path, so one that a short outage delayed ended a session that had begun meanwhile. It now carries the latest time at which its session can have begun.
The holder remembers an answer that it could not store, because repeating the request could end the user's next session.

## Faults of the console that remain

- Resolving a conflict does not warn that its losing side is still open in another office.
- A deleted directory cannot be restored to the time shown beside it, which is that of its deletion.
- A directory's "Last change" is that of its own entry, not of its files.
- The Offices page's refresh clears a half-typed filter, since the pages have no script.
- The search for deleted files reads the activity log, so it finds only deletions since the upgrade that added that log.
