# A rebuilt hub lacked a commit that another office had read

**Found by.** The [simulation](../rare-failures.md), in 7 of 8,000 seeds of one scenario.

**How it showed.** An office read a colleague's save. The hub was lost and rebuilt, and that office's write-open loaded the previous version. The save returned with its office, possibly as a conflict copy.

**Cause.** Only the author's response waited for the archive.

**Fix.** The leader [withholds a commit until it is archived](../archived-commits.md#a-commit-is-withheld-until-it-is-archived). A change of leader in that time [still shows it](../archived-commits.md#open-a-new-leader-shows-an-unarchived-commit).

**Cost.** Other offices see a save up to two PUTs later, and a new name's commit can wait as long for its announcement. A lease move is no slower.

**Tests.** `durability/rebuild_undoes_commit_that_was_read`, `TestOfficesWorkBesideACommitThatTheArchiveLacks`, and those in `internal/hub/withheld_test.go`. Three scenarios of the shard and `TestCommitWhoseResponseArrivesAfterTheRestoreIsRepeated` read an unarchived commit, and now require the previous version there.
