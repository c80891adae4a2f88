# A deferred SMB close was taken for a disconnect

**Found by.** An independent test of SMB clients.

**How it showed.** With Samba 4.17, a close behind an outstanding read and an ECHO left the old contents, and made the save a conflict copy.

**Cause.** The mount took every close as root for a logoff or a tree disconnect. Samba runs a deferred close as the user of its latest request, which for an ECHO is root.

**Fix.** A close as root counts as requested if the thread's stack reaches Samba's event loop without a function that closes files unasked. If the stack or a symbol cannot be read, or has a stale return address, it still counts as a cleanup, which loses nothing.

**Test.** `deferred_close_becomes_conflict_copy`. `TestFeatures` covers the cleanups on Samba 4.17 and 4.22.
