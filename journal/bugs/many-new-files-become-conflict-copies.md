# New files beyond 1,024 became conflict copies while a holder was unreachable

**Found by.** An independent test of the system's limits.

**How it showed.** Two offices lost the hub, one of them while it filled a new directory. The other added 2,000 files there and returned first. 976 became conflict copies, although no name collided.

**Cause.** A group whose new name was leased to an unreachable office waited in a task of its own. At most 1,024 could wait, and a further one committed without a fence.

**Fix.** Such a group returns to the log and has no task. Every 3 s one group asks again for all that the same office blocks in a directory. When it commits, the others follow.

**Cost.** If one office blocks names in a directory for different times, a name that becomes free waits for its turn, at 3 s for each one before it, or for another's commit.

**Test.** `load/many_new_files_become_conflict_copies`, `TestAnyNumberOfNewNamesWaitsForAnUnreachableHolder`, `TestOneGroupAsksForAllThatAnOfficeBlocks`.
