# A repeated copy failed at its close

**Found by.** An independent pilot with real programs.

**How it showed.** After a disconnect in a copy, `smbclient put` of the whole file failed in 11 of 32 attempts, often only at the close.

**Cause.** A rewrite counted only if its writes arrived in order, and Samba's parallel writes do not.

**Fix.** The save is judged by the ranges that it has written. A handle that has created its file, or finds it empty after the error, may begin at any offset.
The cost is up to 16,384 ranges for each failed working copy. A repetition that leaves holes still fails once.

**Test.** `repeated_copy_fails_at_close`, `TestRepeatedCopyMayWriteInAnyOrder`.
