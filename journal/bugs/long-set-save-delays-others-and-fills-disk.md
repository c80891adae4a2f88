# A long save of a file set held back a colleague's save, and filled the disk

**Found by.** An independent, model-run test of [the longer wait](long-save-commits-set-in-parts.md).

**How it showed.** While Alice kept writing one member of a `*.gdb`, Bob's finished save of another stayed uncommitted, and `wait-committed` timed out. A save that exceeded the filer's free space failed with `ENOSPC` beside an idle link.

**Cause.** Any progress in the document renewed the wait of all its groups, for up to an hour, and a waiting group uploads nothing.

**Fix.** The wait is not renewed once it has the saves of two users. Beyond its first 30 s it also ends for `wait-committed`, or when the saves exceed half the free space. The long save then commits in parts. A waiting group still uploads nothing.

**Test.** `slow_writer_holds_colleagues_save`, `long_set_save_fills_disk`.
