# A listed copy of a database got a log that had been deleted before its version

**Found by.** The simulation (`incomplete-set-copy`), in seed 2000000089 on an intermediate commit.

**Cause.** The copy of a replaced database gets the journal from before the saver's own changes. Two things say whether her deletion of it followed the replaced version: its feed position and its commit time.
Another office's lease had announced the name, which raised the position, and the hub's wall clock had then been set back by 90 s.

**Fix.** A deletion keeps its first position when its name is announced. Deletions that an earlier release has announced still depend on the time.

**Test.** `TestCopyOfADatabaseOmitsAnEarlierLogAfterTheHubsClockIsSetBack`. The seed passes with this change.
