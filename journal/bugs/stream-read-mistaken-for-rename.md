# A read of a named stream is mistaken for a rename

**Found by.** An independent, model-run test of [the fix for refused renames](refused-stream-rename-reports-success.md), from its code. No program is known to make these calls.

**How it showed.** With Samba 4.22, a client read two streams in turn, queried the directory's ACL and read the first again. That read was refused, because the client could not have changed the file.

**Cause.** Those requests reach the mount as exactly the calls of one rename.

**Fix.** The destination must be absent. A client's open of an absent stream lists the file's streams next, which a rename does not.

**Test.** `stream_read_mistaken_for_rename`.
