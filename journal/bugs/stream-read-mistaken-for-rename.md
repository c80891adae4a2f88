# A read of a named stream is mistaken for a rename (open)

**Found by.** An independent, model-run test of [the fix for refused renames](refused-stream-rename-reports-success.md), from its code. No program is known to make these calls.

**How it showed.** With Samba 4.22, a client read two streams in turn, queried the directory's ACL and read the first again. That read was refused, because the client could not have changed the file.

**Cause.** Those requests reach the mount as exactly the calls of one rename.

**Fix.** Open. Requiring an absent destination would separate them, but a refused rename that replaces a stream would report success again.

**Test.** `stream_read_mistaken_for_rename` is an expected failure.
