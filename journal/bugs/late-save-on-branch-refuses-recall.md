# A branch's save that began late in a recall refused it

**Found by.** The simulation (`save-refused`), in seed 960031751.

**How it showed.** An office on a branch kept saving after its link had returned. The lease holder's save failed at the deletion of the backup.

**Cause.** The recall of a backup [waits a second for a save on a branch](recall-of-backup-misses-lost-lease.md), but counted from its own start. It had spent that second waiting for a commit when the next save began.

**Fix.** The second counts from when the backup was last unused.

**Test.** `TestRecallOfABackupWaitsForASaveThatBeginsDuringTheHandOff`. The seed passes.
