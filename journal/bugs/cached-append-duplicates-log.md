# A caching SMB client duplicated the lines of a shared log

**Found by.** An independent test of the clients.

**How it showed.** Each append by Linux 6.1's client added the whole last page again.

**Cause.** Samba granted write caching at the open, and the filer broke it only afterwards. The client wrote back a page, whose offset the filer discards.

**Fix.** `veto oplock files` names the suffixes of all logs, so Samba grants nothing. Appending only the bytes beyond those that the client has read was the other option; it would guess, and leave the client its own range locks. For an added profile the list applies to later connections, and the filer still breaks the leases of earlier ones.

**Test.** `cached_append_duplicates_log`.
