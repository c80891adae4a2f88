# A conflict copy from a private directory was restricted one log entry late

**Found by.** The developer of [the first fix](conflict-copy-appears-in-opened-directory.md), as what that fix left.

**How it showed.** The copy's first version admitted everybody. A reader in a loop did not hit that interval, which a change of leader would lengthen.

**Cause.** The state machine cannot read a directory's ancestors, which are in other shards. So the leader restricted the copy afterwards.

**Fix.** Before it logs a group that may make a copy, the leader adds the limits that the present directories no longer enforce. It skips that for a group that would
be applied at that moment, whose contents would be just as readable. The later check stays, for a directory that is opened during the commit.

**Cost.** Such a group beneath a private directory reads its ancestors first. `CommitRequest` has `copy_limits`.

**Test.** `internal/hub/shard/testdata/permissions/opened_directory`, `TestConflictCopyKeepsTheLimitOfADirectoryThatAnotherOfficeHasOpened`.
