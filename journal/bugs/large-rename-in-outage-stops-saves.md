# The rename of a large new directory stopped the saves of a cut-off office

**Found by.** An independent test of the system's limits.

**How it showed.** In an outage a user renamed a new directory of 9,000 files with large named streams. The primary lost its standby, and colleagues' saves failed with `EROFS`.

**Cause.** The move rewrites all records beneath the directory in one batch. Above 32 MiB the pair's log dropped that batch, so the standby needed a snapshot.

**Fix.** A move of more than 24 MiB is refused before it changes anything, like that of a directory from before the outage. Sending one batch in parts would allow it, but changes the pair's protocol, and was not built.

**Cost.** That rename needs the link. The refusal also meets directories whose snapshot would have arrived in time.

**Test.** `large_rename_in_outage_stops_saves` and `TestMoveOfAnUnsentDirectoryThatExceedsOneBatchWaitsForTheLink`.
