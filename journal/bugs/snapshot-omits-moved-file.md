# A snapshot lacked a file that was being moved

**Found by.** An independent test of snapshots.

**How it showed.** While a user moved files between subdirectories, snapshots of their parent lacked some or had them twice.

**Cause.** The two shards of a move gave their halves different commit times.

**Fix.** They [share one](../shared-commit-time.md).

**Test.** `snapshot_omits_moved_files`, `TestCrossShardMovesHaveOneCommitTime`, `TestSnapshotWaitsForTheOtherHalfOfAMove`, `TestPartsOfAStagedSaveHaveOneCommitTime`.
