# Only the object store defines a commit

## Before

While the object store failed, the hub answered commits that it had not archived. Each office kept them, resent them to a rebuilt hub, and "witnessed" the commits of absent offices
from its catalog. After the restore of a backup the same code repaired file sets from partial caches. It had about thirty regression scripts, and four still failed.

## Decision

- The hub answers a commit once it is archived, and refuses commits while the archive fails. The resending, the witnesses and the path limits of edit sessions are deleted: about 1,400 lines net, with tests.
- `backup restore` starts an epoch. Each edit session and mutation carries the feed position of the tree in which it began. The hub turns earlier work into copies in a directory that only the author can enter,
  and changes no head. That needs no knowledge of the directories and permissions that the backup lacks.
- The office first sends the unchanged members of an edited set from its cache, so the copy has the state that the author saw.

## Options

| Option | Result |
|---|---|
| Also hold the feed and all reads until a commit is archived | Not built. A grant carries the head, so no office could open any file in an outage of the store. Only [the unarchived commits are withheld](#a-commit-is-withheld-until-it-is-archived). |
| Copies beside their originals | The backup may lack the directory or its restriction. That was the source of the path limits and of six exposures. |
| Decide by the fence alone | Wrong guess. New files, journals and directories have no fence, and reached the restored tree. |
| Prepare a group once | Wrong guess. A commit that was in flight during the restore was repeated without its set. `call` now ends when the epoch changes. |
| Skip the members of a branch that has a copy | Wrong guess. That copy can be from the lost epoch. Each save of an earlier set now offers its members again, one request each. |

## Cost

With a working store the hub already archived before it answered, so there is no new request. With a PUT of 50 ms in virtual time, a hand-off takes one PUT longer than without an archive,
and the removal of a directory two (`internal/hub/archive_test.go`). It was not measured on a real store.

In an outage of the store, deletions and renames stay in their office. After the restore of a backup, users copy their work back; the subdirectories of a `*.gdb` are separate copies.
An editor whose filer also fails over cannot reopen the file until her edit session ends. The recovery copy of a file that was deleted while open has no edit session, so it counts as new work.

Seed 1000011514 (at 6d58674b) fails `P2` without a loss: a hub was destroyed 0.2 s after it had given an office's lease a new fence, and the next one listed the former fence to the same office. No commit had used the new one. It is [fixed](bugs/rebuild-accepts-revoked-fence.md).

## A commit is withheld until it is archived

Only the author's response used to wait for the archive. The feed, reads and grants showed the applied state, so [a rebuilt hub could lack a commit that others had read](bugs/rebuild-undoes-commit-that-was-read.md).

The leader now keeps the first unarchived commit, and every record after it, from its feed (`shard/withheld.go`). Nothing changes at the edge or in a format.

- Polls, heartbeats, lease sessions and listings all name the position before that commit. So offices stay fresh and use their leases while the store is down.
- Lookups, listings and the list of versions return the previous heads, which the leader keeps in memory. A read at a past time waits if it would return a withheld version, because its result must not change later.
- A lookup of a moved directory's former name [waits for the archive](bugs/write-open-overtakes-decided-move.md).
- A grant waits for a withheld change of its own name. It also waits for the other changes in its directory that already count as done: a participant's part of a transaction, and an import.
  A commit whose lease session has expired precedes [the leases of its file sets](bugs/expired-author-blocks-shard.md) and of its directory as a whole.
  If the archive fails, the name is refused as for a failing commit, before it is granted. An optional or listed grant gets the previous head, and the feed position from which it is usable.
- A new name is created only after the feed has released its announcement.

| Option | Result |
|---|---|
| Two cursors, so that announcements pass a withheld commit | The earlier design, which changed every use of a cursor at the edge. Wrong guess: only a commit or a move ever waits for an announcement, and both need the store anyway. One cursor suffices if the hub never names a position beyond it. |
| Serve reads from the snapshot of the last increment | Not built. A listing would be older than the cursor, and lack the announcements in between. |
| Archive a commit before it is applied | Not built. Its outcome depends on the state at its place in the log, so it needs a second command and locks on its names: one more round of Raft for every commit. |
| Let readers return the commit to a rebuilt hub | That was the design of the witnesses, above. |
| Hold a read until the archive has it, for a bounded time | Not built. It shortens the window only while the store works. |

On simulated time, with three hub nodes, a round trip of 100 ms and requests to the store of 20 to 50 ms, 150 times each. A third office creates files in the same directory. Times are median and p99 in ms.

| | 3 commits a second: before | After | 43 a second: before | After |
|---|---|---|---|---|
| A lease move behind a commit, from when the holder sends both | 138, 182 | 137, 169 | 151, 189 | 148, 186 |
| The grant of a free name | 102, 102 | 102, 102 | 102, 103 | 102, 103 |
| The commit of a new name, just after its grant | 231, 277 | 234, 289 | 238, 281 | 257, 324 |
| From a commit's start until another office's feed has it | 150, 201 | 157, 230 | 153, 202 | 198, 279 |

It was not measured on a real store.

## Open: a new leader shows an unarchived commit

A new leader withholds nothing from earlier terms. If the leader changes while a commit is unarchived, others can read it until the successor's first increment, and a hub that is lost before then lacks it.
That window is three requests, or the rest of an outage of the store. `durability/rebuild_after_restart_undoes_read_commit` shows it.

While the store is down, the successor cannot tell whether the last increment was stored and its commits answered. If it withheld them, a fresh catalog could lack an answered commit, and the next holder of a lock file would read old data.
The log would have to record each increment before its commits are answered, and the state would have to keep the previous heads. That adds a round of Raft to every commit, and was not built.

## Replaced tests

`backup_restore_starts_new_epoch` and its two variants require that the tree equals the backup, that each save has a copy with its set, and that no other user reads one. The simulation's checker has lost its exceptions for undone commits.
`archive_gap_unlinks_older_files` now waits until the hub links the lost directories in `lost+found`, since no office resends them.
`rebuild_undoes_commit_of_store_outage` requires that a deletion is either not reported as committed or survives.

These scripts required that earlier work becomes the head, or a commit in an outage of the store, and are deleted: `backup_restore_restricts_file_in_opened_directory`, `backup_restore_refuses_open_set_to_group_member`, `backup_restore_open_file_loses_restriction`, `backup_restore_resends_part_of_renames`, `backup_restore_mixes_set_of_late_office`, `backup_restore_revives_unlisted_member`, `backup_restore_revives_deleted_member`, `backup_restore_revives_member_deleted_elsewhere`.
`backup_restore_adds_foreign_subdirectory_to_copy` and `rebuild_after_failover_mixes_set` keep their steps, and require the new outcome.

So are these tests of resending: `TestResentVersionFollowsALateOneWithoutALowerFence`, `TestLateCommitStillPreservesTheVersionThatItReplacedUnseen`, `TestResentCommitEndsTheLeaseThatExpiredDuringAStoreOutage`, `TestWorkThatBuildsOnAnAbsentOfficeKeepsItsPath`, `TestMachineThatWasNotInSyncWaitsForItsPartnersCommits`, `TestEditedConflictCopyIsRestoredUnderItsName`, `TestRecreationIsResentAfterTheEarlierFileOfThatName`, `TestCommitsAreResentInOrderAfterAStepOfTheWallClock`, `TestConflictCopiesOfOneAuthorDoNotSwapNames`, `TestNewNameWhoseResponseWasLostIsNeverMissingAfterTheRestore`, `TestOfficeDoesNotWitnessPartOfItsOwnUnansweredGroup`, `TestUnansweredGroupIsRepeatedWithItsSetAfterARestore`, `TestRestoreOfABackupLinksAMovedDirectoryOnce`, `TestSaveByDeletionOnALostVersionKeepsTheRestoredHead`, `TestChangeBeforeTheRestoreOfABackupWidensNoRestoredDirectory`, `TestBackupRestoreResendsASubdirectoryAfterTheEditHasCommitted`, `TestBackupRestoreRepeatsTheChangesOfSubdirectories`, `TestOfficeThatMissesTheWaitItselfKeepsTheMembersThatItWitnessed`, `TestUncommittedJournalStaysWithADatabaseWhoseResentSaveIsRejected`, `TestJournalIsCopiedWithADatabaseWhoseCreationWasResentLate`, `TestLateDatabaseIsCopiedWithoutTheJournalThatItsOfficeHadDeleted`, `TestLateGroupWhoseHeadAWitnessRestoredKeepsItsEarlierSaves`, `TestResentMemberBringsTheMembersOfAnOfficeThatMissesTheRestore`, `TestCopyAfterARestoreOmitsAJournalThatItsOfficeNeverHad`, `TestNewJournalBringsTheDatabaseOfAnOfficeThatMissesTheRestore`, `TestGroupThatIsPartlyTheHeadIsCopiedWithItsOwnVersions`, `TestResentCommitMayNameACondemnedPack`, `TestResentCommitWithoutAPositionWaitsForItsBase`.
