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
| Also hold the feed and all reads until a commit is archived | Not built. A grant carries the head, so no office could open any file in an outage of the store. A reader can therefore see a commit for one PUT before it is archived. Its office still has it in the log, and repeats it. |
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

## Open: a commit is visible before it is archived

`durability/rebuild_undoes_commit_that_was_read` holds the archive's PUT. Another office reads the new version, the hub is lost and rebuilt, and that office's write-open then loads the old one.
The save is not lost: it returns with its office. The window is one PUT, but lasts for a whole outage of the store for the commits that were applied before the hub noticed it.

The cause is that the feed (`appendRecordLocked`), lookups, listings, the history and grants all read the applied state, and only the author's response waits (`archiveCommit`). This design is not built:

1. **The archived position.** After each increment the writer reports the feed position of the state that it has stored. The leader adds it to its next command, so a successor knows it while the store is down.
   A commit above it is *withheld*. The leader indexes those commits' names, and a new leader reads them from the stored feed. `checkArchiveWorks` bounds the index to about 5 s of commits.
2. **The feed has two cursors.** A response omits withheld commits, and carries the announcements behind them. Its *announcement cursor* is acknowledged for the barrier and for freshness, as the one cursor is now.
   Its *commit cursor* stops before the first withheld commit, is the one that the catalog stores, and is where the next poll resumes. Entries have positions, so a repeated one changes nothing.
   A heartbeat and a grant name both positions, or `IsLeaseValid` would wait for a commit that cannot arrive.
3. **Reads get the previous version.** For a withheld name, lookups, listings, the history and a grant's changes return what the history has at the archived position. They must not wait, as they do for a prepared transaction.
   A new name shows as announced, which it was. The author's office is no exception, because its log has the save.
4. **Only the grants of withheld names wait,** with those of their sets and of their directory's lease. They are rare, since the author keeps its lease until it has the response.
5. A filer of an earlier version has one cursor, and is served as now.

| Option | Why not |
|---|---|
| Stop the one cursor at the archived position | Announcements wait behind a withheld commit, so each creation and move in that shard waits for the store. |
| Archive a commit before it is applied | Its outcome depends on the state at its place in the log, so it needs a second command and locks on its names: one more round of Raft for every commit. |
| Let readers return the commit to a rebuilt hub | That was the design of the witnesses, above. |

Others would see a save one PUT later. A hand-off would not be slower, because it already waits for the response. The work is in the reads of step 3, and in every use of a cursor at the edge.
The simulation should first hold the archive's writes as a fault of its own.

## Replaced tests

`backup_restore_starts_new_epoch` and its two variants require that the tree equals the backup, that each save has a copy with its set, and that no other user reads one. The simulation's checker has lost its exceptions for undone commits.
`archive_gap_unlinks_older_files` now waits until the hub links the lost directories in `lost+found`, since no office resends them.
`rebuild_undoes_commit_of_store_outage` requires that a deletion is either not reported as committed or survives.

These scripts required that earlier work becomes the head, or a commit in an outage of the store, and are deleted: `backup_restore_restricts_file_in_opened_directory`, `backup_restore_refuses_open_set_to_group_member`, `backup_restore_open_file_loses_restriction`, `backup_restore_resends_part_of_renames`, `backup_restore_mixes_set_of_late_office`, `backup_restore_revives_unlisted_member`, `backup_restore_revives_deleted_member`, `backup_restore_revives_member_deleted_elsewhere`.
`backup_restore_adds_foreign_subdirectory_to_copy` and `rebuild_after_failover_mixes_set` keep their steps, and require the new outcome.

So are these tests of resending: `TestResentVersionFollowsALateOneWithoutALowerFence`, `TestLateCommitStillPreservesTheVersionThatItReplacedUnseen`, `TestResentCommitEndsTheLeaseThatExpiredDuringAStoreOutage`, `TestWorkThatBuildsOnAnAbsentOfficeKeepsItsPath`, `TestMachineThatWasNotInSyncWaitsForItsPartnersCommits`, `TestEditedConflictCopyIsRestoredUnderItsName`, `TestRecreationIsResentAfterTheEarlierFileOfThatName`, `TestCommitsAreResentInOrderAfterAStepOfTheWallClock`, `TestConflictCopiesOfOneAuthorDoNotSwapNames`, `TestNewNameWhoseResponseWasLostIsNeverMissingAfterTheRestore`, `TestOfficeDoesNotWitnessPartOfItsOwnUnansweredGroup`, `TestUnansweredGroupIsRepeatedWithItsSetAfterARestore`, `TestRestoreOfABackupLinksAMovedDirectoryOnce`, `TestSaveByDeletionOnALostVersionKeepsTheRestoredHead`, `TestChangeBeforeTheRestoreOfABackupWidensNoRestoredDirectory`, `TestBackupRestoreResendsASubdirectoryAfterTheEditHasCommitted`, `TestBackupRestoreRepeatsTheChangesOfSubdirectories`, `TestOfficeThatMissesTheWaitItselfKeepsTheMembersThatItWitnessed`, `TestUncommittedJournalStaysWithADatabaseWhoseResentSaveIsRejected`, `TestJournalIsCopiedWithADatabaseWhoseCreationWasResentLate`, `TestLateDatabaseIsCopiedWithoutTheJournalThatItsOfficeHadDeleted`, `TestLateGroupWhoseHeadAWitnessRestoredKeepsItsEarlierSaves`, `TestResentMemberBringsTheMembersOfAnOfficeThatMissesTheRestore`, `TestCopyAfterARestoreOmitsAJournalThatItsOfficeNeverHad`, `TestNewJournalBringsTheDatabaseOfAnOfficeThatMissesTheRestore`, `TestGroupThatIsPartlyTheHeadIsCopiedWithItsOwnVersions`, `TestResentCommitMayNameACondemnedPack`, `TestResentCommitWithoutAPositionWaitsForItsBase`.
