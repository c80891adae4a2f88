# Review of the fault tests and checkers

Two models that had written none of the changes read them against the rules for what a save may replace. The second also ran them, and tightened what was too wide.
Its own changes are in [the last section](#later-changes).

## Changes since 2f11672

No change relaxes a check for lost, torn or outdated contents.

| Change | Verdict |
|---|---|
| `needsVisibleCopy` in the simulation; `knewOlderVersion` and `continuesBranch` in `history` | Stricter. Every case that needed a visible copy still does, and so do a save after a branch and a client that has ever loaded another user's version. |
| `isReload` in the simulation | Follows the rule that a reload is no proof, and admits only a listed copy. It requires a read or a write of another version. A rename onto the name counts too, even a failed one. |
| `isReload` in `history` and in `test/audit` | Was too wide: a read of the replaced version itself counted. It now needs another version. |
| `followsLostEdit` in `history` | A lost handle is a documented cause. It no longer excuses a copy of the version that the user was editing. |
| `requireNoConflict` in `test/e2e` | Was too wide. Without a takeover, a listed copy now needs a next version by another user. |
| `mutations.toml` | The edits follow the code, and one mutation is new. |
| Seeds with documents named `*.tmp` and `~$x.xlsx`; 2f11672 in the upgrade tests; new checks in `test/smb` | Additions. Those seeds have no exception of their own. |
| `WaitCommitted` in `testSaveByRenameKeepsRestrictions` | Set-up only: the other office needs the directory's ACL. No assertion has changed. |
| `same_account_change_is_undone` | As strict. The control leaves out the failover, because a colleague is refused after one. It still fails at 2f11672. |
| `linux_client_reads_zeros` | As strict. It always gets the 6.12 guest, and still fails at 2f11672. |
| The grant benchmark commits a hole instead of a chunk that no store has | No checker. Its manifests are about 60 bytes smaller. |

## Checks that were widened before 2f11672

| Exception | Verdict |
|---|---|
| One editor without a lock, or one ended branch, turned off P2's order of commits and all of P3 for its document | **Excused broken promises.** Only that save may now replace a head that it lacks. A version that is known to be replaced is outdated in every document. |
| Simulation, P3: a cut-off office may give a branch to any user who has ever opened the file | **Excused a broken promise.** Removed, which found [a bug](bugs/restore-admits-client-to-branch.md). |
| Simulation, P3: a restore may lose any commit that the hub had not confirmed as archived | Now only a resent commit, or one within 5 s of an outage of the object store. That rest is an open bug. |
| Simulation: any risk to a lease in the whole run is a cause for a copy | Now only a risk that ended no more than 3 s before the edit began. |
| P1: a save that deletes its document and then fails need not keep its buffer | Kept. Without it 2 of 1,200 seeds fail. In the one that I traced, a client deleted its own version and made no call for 5 s, as a deliberate deletion does. |
| A refused reopen under a lost lease; a lock that lingers for 100 ms; one `EIO` after a discarded save | Kept. Each is the documented rule. |
| Audit: a directory lease excuses a refusal | Kept. It is the open bug `outage_locks_directory_after_burst`. |
| Audit: `NETWORK_BUSY` | Kept. It is documented, and 1 save of about 15,000 got it. |
| Listed copies of backups; the simulation's five cases; the two timing tests | Kept. They concern needless copies or measurements, and no promise. |

## Checks that rejected a documented outcome

The audit had not run since the rules for copies changed. Each of these concerns needless copies or refusals, and none a loss.

- A visible copy after a reload, if the save's bytes are four times closer to an older version than to the replaced one. The audit's saves do not derive from their parents' bytes, so about 1 in 100 really undoes an edit.
  Such a copy of one member of a file set is no copy of the set.
- A visible copy after a lost handle or lease, and a listed copy after a filer's failure.
- The refusal of a colleague while a file that was open over SMB awaits its reopen.
- Simulation: a recovery copy of a flush whose next save failed; a listed copy after a reload of the user's own version, which came to the name by a move.
- `history`: a listed recovery copy after a colleague moved the document into a directory.

## Partial writers

The fault test now has tables with concurrent openers, appends at the size that `fstat` reports, and small overwrites without a lock. Every read compares that size with its bytes.
With 15 faults, 2f11672 lost 11 saves there.

## The eight seeds that failed at 2f11672

| Seed | Cause | Test |
|---|---|---|
| 25091771, 1000310361 | [Refused temporary file](bugs/stalled-save-is-refused-its-temporary-file.md) | In that entry |
| 25078664 | [The creator's record was dropped](bugs/creator-forgets-removed-document.md) | In that entry |
| 26002887 | [A refused rename did not count as a failure](bugs/failed-save-leaves-document-missing.md) | `TestSaveThroughANewDirectoryIsUndoneAfterARefusedRename` |
| 25083177 | A recreated document stayed uncommitted for 3 s. The check [ignored a slow upload](rare-failures.md#the-last-traced-seeds). | `TestRecreatedDocumentCommitsWhileItsEditorKeepsSaving` |
| 1000312949, 3000510672 | [The hub answered before it archived](bugs/rebuild-undoes-committed-changes.md). In the first the object store was down too, which is still open. | In that entry |
| 24040053 | The check lacked a documented cause | None |

## Later changes

An independent, model-run review read every change of an existing test, script or checker from 72fba5b to 43d4b28, and the scripts that were edited when they joined the suite.
It ran the scripts below with 2f11672, and the former versions of six unit tests with the new code. It read the checkers and did not run the fault test or the audit.

| Change | Verdict |
|---|---|
| Two expectations for a change to bytes that the client has read: no copy became a listed copy | Stricter. The former rule lost a colleague's edit. A new case keeps "no copy" for a user without a record. |
| `history`: the order of commits and P3 beside editors without a lock; `HasWrongSize`; `isReload`; `followsLostEdit` | Stricter, each with a failing record in its test, except `followsLostEdit`. |
| Simulation: no `mayContinueSession`; `mayBeRolledBack`; the time of a risk to a lease | Stricter. |
| Simulation: `isReload` after a move, and the recovery copy before a failed save. Audit: `mayUndoEdit`, `followsLostEdit`, `isRecovered`, `getFinalSets`. `history`: `wasMovedAsideByColleague` | Wider, and right. Each admits a documented copy or refusal, and none a loss. |
| `mayLackRecords` in `history` and the audit; the takeover in `requireNoConflict` | Wider than the rule: any failure of a filer excuses that office's later listed copies, not only a takeover out of sync. It can hide needless listed copies, and no loss. Kept. |
| `requireNoConflict` otherwise; `wasReadable` in the permission test; the new workloads of the fault test and of the name operations | Stricter, or additions. |
| `outage_locks_unopened_files`, `stalled_save_hides_document` | Their workloads and limits are unchanged, and both fail at 2f11672. They pass because a threshold of the product has moved, so each bug is still open under a second script, which also shows it at 2f11672. |
| `TestUnknownReferencesFetchTheirDirectories` makes more opens before it measures | A weaker test of speed. It is the recorded cost of that threshold. |
| `opened_directory_exposes_file_during_upload` | **Had lost a case:** two `chmod` calls replaced the single one. It now has both. It fails at 2f11672. |
| `TestFsyncSavesTheWritesOfAnotherUserOfASharedFile` | **Had lost a case:** a journal's read-only handle, now restored. It is also weaker on purpose: the `fsync` of an idle write handle no longer saves a colleague's writes, because that published half a save. The manual says so. |
| `TestAppenderContinuesAfterOneError`, and two tests of recovered checkpoints | Right. Each former workload now leaves a visible copy where it left a listed one or none. |
| Two tests of a rejected version close the other office's handle later | Set-up only. An idle lease no longer contests the save, so nothing was rejected. |
| `refused_resolution_keeps_replaced_entries` | Stricter. It needs no deletion by hand, compares both offices, and runs `fsck`. |
| `TestDirectoriesBeyondTheLimitOfAnOfficeBelongToItsTree` | Set-up only: a save takes the lease, because an open no longer keeps one. |
| `TestJournalThatGetsNoLeaseIsKeptWithItsDatabase` opens the journal after the cut | The assertion is unchanged. The former set-up now fails before it. |
| `TestSurvivorContinuesFromSeveralSets` | Reversed with its fix, and right: it requires every save, and a new test keeps the refusal for a missing deletion. |
| `TestOnlyTheRemovedDirectoryOfABackupLimitsNothing` | Stricter about access. The cost is recorded. |
| `rejoin_deletes_hub_copy_of_damaged_save` no longer requires that the save is uncommitted at the crash | Right, since the repair may commit it. The check of the contents is unchanged, and it fails at 2f11672 with the save uncommitted. |
| `revoked_standby_stays_paired`, `closed_emptying_is_undone`, `mutex_forgets_earlier_holder`, `uploading_journal_corrupts_database`, `import_leaves_checkpointed_journal` | As strict, and each fails at 2f11672. The last one's respelled case passes there, also in its first form. |

## A further reading

Another independent, model-run review read the following changes from 72fba5b to f09121a. It ran none of them. None hides a loss of contents; two accept an open bug.

| Change | Verdict |
|---|---|
| `TestHeadIsKeptWhenAUserSavesFromARejectedVersionReadInAnOutage`, `TestOwnHeadIsKeptWhenItsAuthorSavesFromARejectedVersion` | Right, and as strict. Both still require the same three files. `TestOnlyALeaseInUseContestsAnExpiredSave` has the case of an idle lease. |
| `TestUnknownReferencesFetchTheirDirectories` | As strict about what is prefetched, and weaker about time: it opens more files before it measures. That concerns no promise. |
| `TestJournalThatGetsNoLeaseIsKeptWithItsDatabase` | Right, and as strict. A log that is created before the cut now has a lease, which `TestReaderCannotTakeTheNameOfAWritersLog` covers. |
| `TestOnlyTheRemovedDirectoryOfABackupLimitsNothing` | Stricter about disclosure, but **it accepts an open bug.** The replaced test required that the earlier version stays readable through a directory with an ordinary name. The new one requires the opposite, which `private_temporary_directory_hides_history` reports as a bug. Such a save makes the same calls as a restriction, and the refusal is the safe result. |
| `TestRandomChangesLeaveNoWayToRestrictedContents` | Stricter: a user must also have been able to read the contents while they were current, and no required read is dropped. A new step changes the sequences of its two seeds, so the former sequences no longer run. |
| `mayBeRolledBack` in the simulation | Narrower, but **it still accepts an open bug,** `rebuild_undoes_commit_of_store_outage`. It also accepts the rollback of a resent commit in a second rebuild, which no script shows. |
| `isReload` after a move; the recovery copy before a failed save | Wider, and right. Each admits only a listed or recovery copy. The second does not require that the failed save used the same handle, as its comment says. |
| `mayLackRecords`, `wasMovedAsideByColleague` in `history` | Wider than their rules: neither ends with time, and the second does not require the directory's removal. They can hide needless listed copies. The checks for a lost save and for a copy that must be visible do not use them. |

No rule for refusals under `internal/testing` was widened.

## Changes from 8d7a84c8 to 7e7ce46b

An independent, model-run review read every change to an existing test, checker or script. The changes of the `EndSession` calls are its own author's, and only pass a key for a node.

| Change | Verdict |
|---|---|
| `requireSets` and `listTexts` accept a copy of Perth's version | **Weaker:** no caller checked the office in a copy's name any more. Perth's copies now have their own placeholder, and `listTexts` rejects them. |
| `TestFlockPassesWithItsHoldersSaves` locks a lock file, not a document | **Had lost cases.** An exclusive lock on a document is restored. A shared one no longer passes its holder's saves on; that is on purpose, and the manual says so. |
| `swapped_directory_hides_edit`, against its first form | A stricter check, since the copy must be visible, but **another workload:** no pauses, and a separate process for the removal. It now has both. All six cases fail at 2f11672. |
| `stale_save_styles`, against its first form | The same workload and check. Of the two dropped options, `--same-office` passes and `--cut` fails in its set-up. Both forms accept a refused save. |
| `open_member_splits_file_set` waited 150 s, not 60 s | The longer set-up served a fix that was then reverted. It waits 60 s again, also rejects the opposite split, and is an expected failure. |
| `TestKnownFormatCommitsWithTheStepOfAnOpenMember` and `open_member_splits_unknown_format` are deleted | Right. They came with that fix, and the script above shows the bug. |
| `TestUnconfirmedFenceIsRefusedUntilItIsReplacedAndThenRejected`; two entries of `mutations.toml` | The test's group has one more save, with the same assertions. The entries follow the code that they mutate. |
| `failover_leaves_document_renamed` and the case "save that renames first" read the document first | **Weaker on purpose.** A program that has not read the document, and whose temporary file is not named after it, now leaves it under the backup's name, as on a local disk. Its calls are those of an ordinary rename, which a failover must keep, and a new case requires that. The script fails at 2f11672. |
| `TestSaveByRename`: a temporary file of mode 0600 | Reversed with its fix, and stricter about access. The inherited ACL keeps a case, and the changelog has the consequence. |
| `failOver` of the random name operations | Stricter: it excuses only the removals of a running process. The existing seeds draw the same sequences. |
| `observeResponse` of the simulation | Stricter: it also checks replaced fences. |
| `testSharedFlock`, the pair's failover tests, `FuzzDecodeGrantRecords`, and the other changed files | Added assertions or cases. |
| `expected_failures.txt` | No other script was deleted with its line. |

## Three adopted scripts and two checks, at 14465fb6

Another independent, model-run review compared the scripts with their first forms. It ran all three, the first forms of the last two, and `TestOpenFixtures`; all pass. It only read the simulation's change.

| Change | Verdict |
|---|---|
| `slow_exchange_save_hides_history` | Stricter: the former option `--outage` always runs, with the same calls and checks. It passes at 2f11672, which did not have the bug. |
| `restore_mixes_geodatabase_tree` | Stricter checks: a failed `restore` no longer passes, and there are five cases. The set-up differs, since the first version is written in three commits instead of one. It accepts an empty directory that was created later. All five cases fail at 2f11672. |
| `removed_subdirectory_blocks_keeping_copy` | **Had lost a case and a check:** the cut-off office no longer left the subdirectory unchanged, and a copy that remained beside the original went unnoticed. Both are restored. |
| `checkTree` in `test/compatibility` | **Weaker on purpose,** for a lost hub only: two applied copies where there were none. They are the recorded cost of [new fences](bugs/rebuild-accepts-revoked-fence.md). It requires exactly those two, rejects a visible or listed copy, and checks the same contents. It does not read the copies. |
| The simulation counts a replaced fence as a grant | Right, and stricter. The new fence must rise and respect other holders' terms, and a later commit under the former one is stale. `checkRegrantWait` fails only for a name's last grant, which is now the replacement, with the same holder. `isHandedOff` also sees it, but only for an office that really holds the lease. |

## Changes since 6439cedd

Another independent, model-run review read every change to an existing test, checker or script, and compared the adopted scripts with their first forms. No change hides a loss of contents.
With its narrower rules, the four [traced seeds](rare-failures.md#the-last-traced-seeds) pass at their commits, and so do 4,000 others. [The next review](#changes-since-ca78e8e0) covers those rules.

| Change | Verdict |
|---|---|
| Simulation: a document may stay missing during a slow upload | **Was too wide:** a download counted too. Narrowed to uploads, but still to those of any file in that office. |
| Simulation: 30 s more for a new file after an unfinished save | **Was too wide:** any such save in the run counted. It must now be in that office, with no acknowledged save of that user since. |
| Simulation: `isPathRefilled`, `isReloadAfterMove`, `isReload` | They admit only listed copies. **A refused move counted** in the first two, and no longer does. `isPathRefilled` has no limit in time. |
| `lost_records_hide_edit_in_two_step_save` | **Had another fault:** an empty disk for a standby that was down. The first is restored as `absent_standby_hides_edit_in_two_step_save`. Both fail at 2f11672. |
| `failover_undoes_manual_rename`, `rename_to_deleted_name_excludes_owner`, `slow_save_with_backup_directory_drops_acl`, `linux_append_zeroes_colleagues_lines` | **Had shorter pauses or fewer cases.** Their first forms are restored. |
| `plots_after_rename_make_visible_copies`, `geodatabase_copy_reverts_earlier_saves`, `cached_page_reverts_local_save` | The same checks with fewer pauses, and the last without Linux 6.12. None has a fault, and their first forms pass. |
| `used_directory_gives_estale_after_move`, `end_session_mixes_file_set`, `smb_directory_deletion_fails_silently` | The first no longer requires an overlap that the fix prevents, the second accepts a refused open, and the third has more cases. All fail at 2f11672. |
| `cached_range_lock_admits_local_program`; `rename_needs_right_to_delete` with Samba 4.22 | **Weaker,** and each omitted case is an expected failure of its own. The first is now one too. |
| `TestCopyOfAGeodatabaseSkipsNoFileForItsDeletedNames`; `TestWriterOfALockFileGetsNoFlockBesideAReaderInAnOutage` | **Had lost cases:** a member that nobody changes, and a cut 20 s after the shared lock. Both are restored. |
| The tests of leases taken ahead | Right to delete with the mechanism. Two new tests require that an outage blocks no unused name. The removed limits on round trips are its recorded cost. |
| `TestHandleLostInAFailoverDoesNotOpenAnOutdatedMember` | As strict: P3 allows a refusal or the latest commit, and it now requires that commit. |
| `TestFailoverUndoesARemovalOnlyInASaveOfOneClient`, `removed_document_restricts_successor` | One case of each is **reversed with its fix.** A failover now undoes more renames, and two new cases bound that. The second is stricter about access. |
| `TestRevocation` | It no longer compares generations, which are now times. It still requires exactly the two identities. |
| `TestSharedOpenFileExemptsOnlyTheRangesThatAClientHasRequested` | Stricter: the former exempt case now needs a listed copy. |
| `TestResolutionAfterARestartNeedsAnotherList`, `TestUnmountEndsOpenFilesAndWaits`, `TestDirectoryLeaseNeverCoversAConflictCopy`, `mutations.toml` | Set-up only, or they follow the code. |
| `byte_range_locks_follow_fcntl`, `shared_range_admits_writer_in_outage`, the unit tests of byte ranges and of padding | Right to delete. They came with fixes that were withdrawn, and those bugs' scripts are expected failures. |

## Changes since ca78e8e0

Another independent, model-made review read every change to an existing test, checker or script up to 7df8efb6, and the simulation rules of 31c69566. No change hides a loss of contents.
It ran the tests that it changed, and those for which a row gives a result. It did not compare adopted scripts with their first forms. Its own changes only add checks, and nobody has reviewed them.

| Change | Verdict |
|---|---|
| Simulation, 31c69566: slow uploads, the 30 s after an unfinished save, `isPathRefilled`, `isReloadAfterMove` | Right, and stricter. Each accepts a subset of its former cases, and no random draw has changed. The upload may still be any file's, and neither the unfinished save nor `isPathRefilled` has a limit in time. |
| `TestP5EditsUnderAnExpiredLeaseBecomeOneConflictCopy` | Right to require the refusal, since the former reopen broke P3. It **had lost two checks** of the close-only editor. Its local contents and its stale label are now checked during the outage. |
| `TestDelayedDirectoryRequestHasNoEffectAfterItsCallHasFailed`, `TestDirectoryRemovalWhoseResponseIsLostIsNotReportedAsRefused` | The same assertions. `rmdir` needs the expired lease to reach the hub's removal. The move does not, and **has its former set-up again.** |
| `linux_append_zeroes_open_log` | **Had lost a check that rejected a wrong outcome:** zeros at a later open. The bug is open, and the expected failure `linux_first_open_reads_zeros` now shows that case too. |
| `linux_append_zeroes_colleagues_lines`, `linux_client_reads_zeros_from_empty_file` | They accept `EBUSY` while the shorter version is open, which P3 allows, and then require the exact contents. The second only rejected zeros before. Both fail at ca78e8e0. |
| `office_close_ignores_new_files`, `backup_restore_awaits_closed_office` | **Weaker on purpose:** a drained office that was killed no longer has to close. That is the [recorded cost](bugs/office-close-accepts-stop-in-outage.md) of a fix for a loss. Only a control and a set-up have changed. |
| `checkSaves` of the benchmark | Wider, and right: the recovery copy is documented. It accepts one for each unacknowledged save in place that a failover interrupted. It checks neither the cause nor the bytes, so it can hide one needless copy there. |
| `omitPermittedFiles` | Wider, and right. It omits only the directories of an accepted copy, and no other file in them. |
| `TestSessionOutlastsAPauseOfTheFiler` | Without an owner file, that reopen can miss a commit and is now refused. The test still depends on the pause: without it the reopen fails. |
| `TestWriteOpenUnderAnExpiredLeaseIsRefusedOutsideASave` | Stricter than at ca78e8e0. A case that 7466af71 added and 0af3d6ee removed is a variant of the [open bug](bugs/cut-off-reopen-misses-commit.md). |
| `TestLogOfASessionThatWasAbandonedDuringARestoreIsSalvaged` | Stricter: the uncontested save must become the head, not a copy. |
| `TestSaveReopensItsBranchAfterAnotherOfficeHasRemovedItsOwnerFile`, `TestReplacementOfAFileKeepsOnlyAnotherClientsNamedStream` | Both are newer than ca78e8e0, and keep their assertions. Four other timings replace the immediate reopen, and the overwrite is now an SMB client's, with a restart. |
| `refused_stream_rename_reports_success`, `rename_needs_right_to_delete` | Stricter. |
| The upgrade tests | Each former release keeps every check. ca78e8e omits only the refusal of `office close`, a command that it has. |
| `copyrestriction_test.go`, `coverednames_test.go`, `TestRandomLineagesWithCopies`, `copied_backup_acl_excludes_readers`, the stricter `list_readers` | Right to delete. They came with fixes that were reverted, and those bugs' scripts are expected failures. |
| `TestOpenFixtures`, `GetUsage` of the fixture, the unsupported format versions, `mutations.toml`, and the other changed files | Set-up or additions, or they follow the code. |

## 024e347

An independent, model-made review approved the change to `TestFeatures/versions`. `TestApplicationsWithFilerKilled` had rejected the recovery copy that the manual promises after 30 s,
but its replacement accepted a copy of every application if the slowest was late. As the review proposed, each application's own save must now be late.

## Changes since e294ace9

An independent, model-run review read every change to an existing test, checker or script up to a77c2474. No change hides a loss of contents. It ran only the scripts that it changed or added, and nobody has reviewed those changes.

| Change | Verdict |
|---|---|
| `hasUnconfirmedTerm` in `history` (87e1fe69) | **Weaker, and wider than its [proof](bugs/long-absent-standby-refuses-leased-files.md).** It excuses only a refused reopen after an acknowledged save in place, in an outage's first term; the rules for P1 to P5 are unchanged. But it accepts that refusal after an absence of one term, where the proof needs up to 5.5, so it passes the two runs that showed the bug. It was not narrowed: at a term of 10 s, the uncertainty of `renewalAge` and `recoveryTime` is as long as the term that a model of the addition could require. Only the script and a unit test check the fix. |
| The fault test's final reads are concurrent (39632ab6) | As strict: the same files and assertions, and every error is kept. |
| Their concurrency was lowered from 160 to 40 (17e45769) | **A lighter workload after a failure,** though heavier than at e294ace9. The [fix](bugs/queued-history-request-fails.md) in that commit has an inferred cause and a unit test, and no recorded run repeats the failing workload. |
| `refused_resolution_keeps_replaced_entries` | **Weaker:** it now requires the refusal that `member_replaced_by_directory_blocks_resolution` reports as a bug, and has the open member only in its control. Restoring that case showed [an open bug](bugs/refused-resolution-leaves-directory.md), which has its own script. |
| `backup_restore_revives_member_deleted_elsewhere` ignores the offline notice | Right for the comparison, but **it accepted a notice that stays.** The notice must now end within 40 s. |
| `group_directory_sends_no_notification` accepts `NOTIFY_ENUM_DIR` | Right. It is the protocol's notification without names, and the script never compared names. |
| `TestSaveToAPathThatLeadsToAnotherEntryBecomesAConflictCopy` | Right, and as strict. The tree is still exact, and had required a file that the user had renamed away. |
| `restoreBackup` of the `vfs` tests sets a verifier that accepts all contents | Set-up only. The hub had no verifier there before. |
| `credentials_bit_flip_is_misreported` deletes the ID's copy | Right. `damaged_deployment_id_demands_two_wipes` has the case with the copy. |
| `unwritable_root_file_blocks_deletion` is deleted | Right. It is a case of `stream_removal_hits_file_in_root`. |
| `copy_follows_original_directories`, `directory_stream_copy_ignores_restriction` | Stricter. |
| `TestBackupRecoversOrNamesLostPacks` writes its file without a `chmod` | Right, and as strict. It still requires exactly one lost version, and the `chmod` could commit a second. |
| The callback of `FlushInherited`, and the other changed files | Set-up or additions. The callback's `false` is the former behavior. |
| `expected_failures.txt` | No script was deleted with its line. Of those that left the list, only `group_directory_sends_no_notification` accepts more. |

The manual has three weaker promises: leased files are refused early after a filer returns in an outage, and during the wait after a backup's restore; and in a group's directory,
an unrelated file that replaces a document by the calls of a save gets the document's readers. The README's known issues lacked several remainders of fixed bugs, and now list them.

## Changes since c2f7336e

An independent, model-run review read the changes to existing tests, checkers and scripts that came with the rules below, up to 9f914db5, except those in `test/audit`. None hides a loss of contents. Nobody has reviewed the review's own changes.

| Change | Verdict |
|---|---|
| **[Expired leases](expired-leases.md) and [defined limits](defined-limits.md)** | |
| `TestOutageGivesNobodyAccess` | Was too wide: any conflict on the file excused the connected office's restriction too. Now only the cut-off office's may be rejected. |
| `TestWideningDependsOnTheOutcomeOfEarlierRevocations` | Was too wide: every row ignored conflicts with mode 0600. It now has the exact list. |
| `unanswered_save_is_whole_or_absent`, `revived_save_is_whole` | Were too wide: the history could have an empty version anywhere, or the failed save although it was not the head. Both are now violations. |
| `rejected_rename_leaves_open_source` | **Weaker on purpose.** The program now restricts its own file, so the script checks only that a rejection keeps that ACL. |
| `standby_absence_only_refuses_early` | **Weaker on purpose.** It accepts a refusal at any time in the outage. Only its control requires the term. |
| The other replaced scripts and tests of both entries | Right. Each requires the defined outcome and the bytes, where its predecessor required only that one outcome did not occur. |
| **[Set leases](set-leases.md) and backups** | |
| `expired_lease_of_deleted_member_rejects_set` | **Had lost its trigger:** it passed with its fix removed. It now uses a geodatabase, and fails without the fix. |
| `TestTreeThatNobodyContestedEndsWithItsOutage`, `TestDirectoriesBeyondTheLimitOfAnOfficeBelongToItsTree` | Right, with the same trees. The first also requires the refusal. |
| `TestSaveInAnOutageReplacesAnUnleasedBackup` | Right. An editor may now rename its document onto any file, so the required refusal is that of a temporary file's rename. |
| `oversized_save_commits_in_parts` | Unchanged. The limit has only moved, and `save_beyond_commit_limit_commits_in_parts` is an expected failure. |
| **Byte-range locks** | |
| 22 deleted SQLite scripts | Right. Run unchanged on the new code, 2 pass and 20 meet only a refusal, 13 of them in their set-up. None reads a wrong row. The tables that replace them require each refusal and each success, and compare every query with a model. |
| `concurrent_offices_lose_no_transaction` | Was too wide: it accepted visible copies of replaced versions. Forbidding them failed, with 1 visible and 170 listed copies for 297 transactions. de8b15a2 fixed the visible ones, and forbids them. |
| `checkpoint_makes_visible_copy`, `checkpointed_log_hides_replaced_database`, `transaction_on_older_log_hides_replaced_database` | They accepted a listed copy for some commits. Since de8b15a2 they require a visible one again. |
| `touch_loses_linux_wal_transaction`, `pending_open_cancels_share_mode`, `guestdatabase.py` | As strict. The last checks a copy and the closed database. |
| The four scripts for Linux's client | **Weaker on purpose,** because stock Samba fails their predecessors. Each requires the bytes afterwards, and three the correct answer with the documented mount option. |
| **[Acknowledged calls](acknowledged-calls.md)** | |
| `hasUnfinishedSave` in `history` | Was too wide: an ordinary refusal without any fault excused a missing document in all offices. It now needs a fault in the saver's office. **It is still weaker than before:** in one run it would have excused 320 of 2,613 loads, of which none found its document missing. |
| The fault test's retry and marker files | Additions to the workload, without which a document stays missing. Limits, timing and seeds are unchanged. |
| `TestRandomNameOperations`, `TestFailoverUndoesNoRemoval`, and the tests that now expect an exact tree | Stricter. |
| The three tests whose append now leaves a gap or overlaps | As strict for writes that stay out of the head. |
| **[Archived commits](archived-commits.md)** | |
| `rebuild_after_failover_mixes_set`, `backup_restore_adds_foreign_subdirectory_to_copy` | **Had been deleted although they were open bugs,** and no new script had their steps. Both are back, with the rule's outcome. The first found the hang below. The second accepts a surplus, partial copy of the `*.gdb` in the restored tree, which the editor's `mkdir` makes. |
| The other 8 deleted scripts | Right. Run unchanged, each fails because earlier work is no longer the head or beside it. `epochs.py` requires the exact tree, private copies and their sets. |
| `backup_restore_splits_rejected_document` | Was too wide: each member could be in another copy. Those of one directory must now be together. **Weaker than before,** when one copy had to have the whole tree. |
| The deleted Go tests of resending | Right, judged by their subjects. `TestChangesOfAStoreOutageCommitOnceAfterTheRebuild` has seven kinds of change. |
| The simulation's checks | Stricter: no restore excuses a missing commit. |
| `archive_gap_unlinks_older_files` | **Weaker:** it waits up to 60 s for the files instead of 3 s. |
| **[NTFS permissions](ntfs-permissions.md)** | |
| 18 deleted scripts | **Weaker on purpose.** Run unchanged, each fails because another user reads or renames a replacement, backup or journal of a restricted document. Their two replacements require the exact permissions, and that earlier versions stay closed. **A case had been lost:** a save that spans two offices. Each of the 9 saves now has it. |
| `testSaveByRenameKeepsRestrictions`, `swap_file_history_exposes_document`, `random_smb_changes_expose_contents` | The same assertions, but the directory or the program now provides the restriction. |
| `copy_follows_original_directories`, `private_directory_save_hides_history`, `TestRandomOperations`, the test of swap files | As strict or stricter. |
| `unrelated_file_gains_no_reader` | **Was too wide:** its owner's read had moved to the mount in all 5 cases, although only 3 need her group. The other 2 are read over SMB again. |
| `copies_stay_readable_after_move`, `opened_directory_exposes_copies_of_moved_file`, `TestSaveByRenameLeavesEachFileItsOwnPermissions` | Right. Each requires the exact readers or modes of both files. |
| The scripts that `scripts/test.sh` runs with Samba 4.22 | **Had lost a case:** two patterns matched only deleted scripts. It now runs their replacement. |
| **[SMB deletions and Previous Versions](smb-deletions-and-previous-versions.md)** | |
| `acl_decides_smb_deletion` | Stricter, but each deletion has a single handle. With a second one it can be accepted without effect, which is [an open bug](smb-deletions-and-previous-versions.md#an-acl-decides-a-deletion). |
| `previous_versions_follows_present_symlink` | Wider by a refusal, and right. It requires the exact contents of three more paths. |
| `recursive_watch_grants_no_access`, `refused_stream_replacement_keeps_streams` | **Weaker on purpose:** they accept a revealed name and a false success. They require the refusal of access and the exact streams. The review did not repeat the runs with stock Samba. |
| **Others** | |
| `isReloadOfOwnVersion`, `isReloadOfSuccessor` in the simulation | Wider, and harmless. They accept only a surplus listed copy of a version that its replacement contains. |
| `hasUnconfirmedTerm` | Unchanged. Its only caller decides whether a refusal is excused, and `TestWriteOpenAfterTheTermIsRejectedWhateverFilerWasAbsent` shows that no absence excuses a late write-open. |
| `TestFoldNameJoinsSpellings`, `TestConsoleFollowsAFailover`, the format versions, `FindModuleRoot` | Right, or set-up. |

### Attempts to break the new mechanisms

Each ran on a real cluster, through the mount.

| Attempt | Result |
|---|---|
| 3,300 random sequences of saves, backups, renames, deletions and `chmod` in two separated offices, within and beyond the term, 800 of them with a failover | No version was lost or became readable by another user, no commit was displaced, and the failover changed no name. An office differed only while a file was open or its lock was recovered. One needless copy followed a rename of an unleased file onto the document. |
| 300 sequences in which both offices change the backups of a leased document | In 11 the leased save became a visible copy. Its client had written or renamed another file of its stem, which the other office changed too, so the two were one set. Two of those were repeated at c2f7336e, with the same result. |
| Shared range locks across renames, a directory's move, a restart of the hub and an uncontested expiry | The other office was always refused. |
| `revert` of 400 random sequences | **A bug:** a file whose name the user had given to a directory was never restored, because the first run failed and the second took its own `rmdir` for a colleague's change. Such files now follow the directories. 900 further sequences passed. |
| 500 sequences across the restore of a backup, half with a failover, and 120 across an outage of the store and a rebuild | Each tree equaled the backup, with every save in a copy, or after the rebuild had every change. Two needless copies followed a rename of another office's file onto the document. |
| A deletion or rename in an outage of the store, and another office's write-open | **A bug:** the open waited without limit, instead of failing after 30 s. Only a failed upload had counted as a failing commit; the hub's refusal was repeated inside one call. Each repetition now counts. |

### A second review of the fault test's missing documents

A second independent, model-run review read the retry and the `integrity` rule that came with [acknowledged calls](acknowledged-calls.md). Nobody has reviewed its own changes.

| Part | Verdict |
|---|---|
| Which saves excuse a missing document | **Was too wide:** also a save that failed at its temporary file, and LibreOffice's single rename, which never removes the name. The editor now records whether it has tried the removal (`HasKeptName`). Uncooperative editors do not, and keep the wider excuse. |
| The retry | **Could hide a loss:** it recreated a missing document without recording that it was missing. It now records that read, and its own failure excuses nothing. |
| The end of the excuse | Right. It is the commit of the retry, or of the failed save if no retry succeeds, so a document that stays missing fails the final read. |
| Readers in all offices are excused | Right. The rule bounds the delay of publication only from above. |
| A document that returns after an acknowledged removal | **Not checked here.** `TestRandomNameOperations` and the audit check it. |

The stricter checker passed one run of 21 faults.

| Attempt on a real cluster | Result |
|---|---|
| 12 deletions and renames by an editor in an outage, against 5 changes by the other office, within and beyond the term | No bytes were lost, and the offices agreed. A contested deletion is dropped and a contested rename acts as a copy, without a listed conflict. That copy keeps its mode if the other office has restricted the source. The guarantees now say so. |
| 14 SMB sequences that begin with an append, and a failover, a split pair, a filer alone or an expired lease | The bytes were always in the head or a copy. On a branch, pure appends became a visible copy although nobody contested it, which is fixed. A split left copies that equal the head. |
| 6 save sequences that stall for 40 s, or lose both filers on a branch, while a colleague takes the name | The colleague's file stayed visible, except that it is listed if the editor had written the first version and resumes without a rename. That is the rule for two plots. |
| A close of a duplicate descriptor, a further write and a failover | Still a copy. The kernel reports the same close when a program starts a child in mid-save, so keeping that state would publish torn files. |

### A third review: two excuses of the simulation, and the second review's changes

An independent, model-run review compared each excuse with the one cause that it was added for.

| Part | Verdict |
|---|---|
| `isReloadOfOwnVersion` | **Was too wide:** the rejected save could be in any office, although each office has its own record of what a user knows. It must now be in the office of the replacement. |
| `isReloadOfSuccessor` | **Was too wide:** any earlier move to the name counted, whoever removed that file and however long ago. The creator of the new file must now have moved it away in the 3 s before, and the replacing user's save must be from the same office. |
| `HasKeptName` | Right in what it excludes, and **still too wide:** a removal that was refused with `EACCES` excused a missing document, although it has no effect. Only a removal that succeeded, or whose outcome is unknown, does now. |
| The retry's read | **Could still hide a loss:** it read a second time for the record, and skipped that if another client was about to save. It now records the read on which it acts. |
| A failed retry excuses nothing | Right. It renames with `RENAME_NOREPLACE`, and so removes no name. |

At 4af265a5, seeds 980076717 and 980077176 fail without their excuses, and pass with the narrower ones.

The same review added one excuse, which nobody else has reviewed. In seed 112 a user found a document missing, and her exclusive creation met the file that another office had just created. Her next process loaded and replaced it.
The [guarantees](../docs/rules.md#what-a-save-may-replace) count the absence as an older version, so the load was no proof and the copy was listed. That record is also what makes the copy visible if another process of hers overwrites the file unread.
`isLoadAfterCollision` accepts a listed copy only after such a failed creation by the same user in the same office, between the two saves.

A second review found that the excuse holds, and left it unchanged:

- Only the check for needless copies uses it, and only for a listed copy. It cannot excuse a lost save, a missing copy or a needless visible one.
- Apart from the set-up, `createFile` runs only after an open has found the name absent, so each collision follows an absence that this user saw.
- The replaced save must have begun before the collision, in another office. So it excuses no copy of a later version, or of one that this office wrote.

### Changes since 423e7237

An independent, model-run review read each change to a test or checker. Nobody has reviewed its own changes.

| Change | Verdict |
|---|---|
| 33 regression scripts of the edge and 8 of the hub became scenarios | **12 had lost strictness, and are back** beside their scenarios. They kill a filer, and a scenario's failover keeps every record without replication or a kernel. All 41 scripts still passed. |
| The hub's 8 scenarios | Each fails without its fix: four at revision 2, and four with a line removed. They write the filer's requests by hand, so they do not test that it sends them. |
| `isProvisional` in the audit, now also for P2, P3 and P4 | **Was too wide:** a creation that was refused excused any write-open without a read in the same outage. It no longer does, and three earlier records still pass. |
| The audit's other excuses: `mayHaveStoppedInGap`, `mayBePending`, `mayBeRejected`, `hasOlderOpen`, `EPERM`, queries on a branch | Narrower than before. |
| `isOutdatedSecondOpen`, `awaitsLinkAfterWipe` and `holdsLease` in the audit | New, and admit only a refusal with a documented cause. |
| `hasCommittedDescendant` in the audit | As strict. The descendant has the work, and is checked in its turn. |
| `isLoadAfterCollision` and `isBesideDatabase` in the simulation | They admit only a needless listed copy, and a journal whose database's copy has a cause. |
| `checkFileSet` for hidden copies | Stricter, but it accepts a database's copy without any journal. So it missed [a torn copy](database-transactions.md) and [a missing transaction](bugs/database-copies-are-corrupt.md). |
| `isMistakenForCompanion` and `hasTemporaryName` in the simulation | They apply only with random profiles. There they admit a half-written version of a document that a profile calls an owner file. |
| `mayBeRemoved` and the retry's read in the fault test | Narrower. |
| `TestTornTailLeavesTheSyncedDraftIntact` | As strict. Before and after, it passes without the checksum, because the torn segment is too short. |
| `linux_shared_handle_reads_zeros` | The same condition with a better message. |
| `linux_append_zeroes_colleagues_lines` | Set-up only: it waits for the reader's exit instead of 0.3 s. |
| `concurrent_offices_lose_no_transaction` | Stricter: no copy at all. |
| `TestJournalThatGetsNoLeaseIsKeptWithItsDatabase` | As strict. The holder of the database now wins, and both journals are still required. |
| `TestAttributeChangeOutlivesUnsavedWrites`; the scenario `flush_record` | As strict. A change in place that its writer has closed is now the head. The former results are still required of an emptied file and of an inherited descriptor. |
| `TestPreparedCommitIsAcceptedAfterARestoreDropsItsLease` | The scenario `transactions/restore` has the same steps and result. No other Go test was removed. |
| `TestListCompanions` ignores the order | The order now follows the profiles' names. The set is still exact. |

| Attempt on a real cluster | Result |
|---|---|
| Nine programs in three offices save documents in six ways and commit SQLite transactions, through cuts beyond the term, failovers and changing sets. Each save adds a token. | No token was missing. **A bug:** the rollback of an abandoned transaction made a torn copy. |
| The same with backups whose names are other documents | No token was missing. |
| The same while programs copy over the databases | **A bug:** the copy of a replaced database lacked its last transaction. So did [an overwrite during a checkpoint](bugs/database-copies-are-corrupt.md). Later transactions can be lost, as on one server. |
| A set is added while its members' leases are in two offices, which are then cut off | **A bug:** both could edit it. |
| 18 kinds of edit, a pause, and another edit in an outage | **Two bugs** of added sets with a directory. The leases of its files were returned as if only viewed. Without a member beside it, the primary file did not ask for them at all. |
| 31 odd profiles: encodings, cases, types, 600 owners, names with NUL, sets of temporary and lock files | Each was refused with its file's name, or did no harm. One message was wrong. |
| A save of 4,500 files of a geodatabase in an outage, then a failover during its commit, or another office's change after the term | The set and its copy were whole. |

### The allowances of the random policy

An independent, model-run review read the three [allowances](application-profiles.md#what-wrong-profiles-lost). Nobody has reviewed its own changes.
None can hide a lost save, because `checkSavesSurvive` uses none of them. It accepts a listed copy, so these runs do not show that a copy is visible.

| Allowance | Verdict |
|---|---|
| An incomplete version that was committed as a companion | Holds. The version that it replaces must still be in a file or a copy, and a client that reads it still fails `torn`. With a hub that keeps no version that a companion replaces, 20 of 800 seeds fail P1 or P5. |
| A companion without a fence in the history | Holds. It must never have been a head. With a hub that lists no unapplied companion, 6 of 800 seeds fail P1 or P5. |
| A new temporary name may collide | **Was too wide for P3.** If a document had a temporary name at its creation, any uncommitted version from its creator's office could be outdated for the rest of the run. The committed version must now descend from another file. The older exception for a creation around an outage had the same defect under every policy, and has the same condition. |
| `checkStaleFenceIsRejected` skipped companions | **A fourth, older allowance,** which under this policy covered documents. Removed. |

With the narrower checks, 2,000 seeds pass under `random`, 2,000 under `empty` and 3,000 under `built-in`, from all five ranges.

### Write protection and the audit's traced causes

An independent, model-run review read these changes and ran the checkers' unit tests, but neither the fault test nor the audit. Nobody has reviewed its own changes. Each has a record that the former checker accepted.

| Change | Verdict |
|---|---|
| `history`: `EROFS` during a filer's fault | **Had lost a case:** a reopen that is refused in a cut, just after a brief absence of the standby. Its test still passed because it recorded `EACCES`. A save that is acknowledged in a cut now ends the allowance for recovery. While the fault lasts, a wrong refusal still looks like a missing second party. That can hide a refusal, and no loss. |
| Audit: `EROFS` wherever a lock excused `EACCES`, also for a second handle | **Was too wide.** It now needs an outage of this office, of a possible holder, or of the object store. |
| Audit: no `awaitsLinkAfterWipe` | Right. Any cut now explains `EROFS`, as it explained `EACCES`. The saves of open files have their own rule. |
| Audit: `EROFS` means that a call was not applied | Stricter |
| Audit: a torn read after a paused filer's interrupted write | **Was too wide:** it excused the new primary for the whole pause. Now only the last 5 s, which include the resumption. |
| Audit: a rename on a branch is dated from its session | Wider, and right. The session must overlap an outage that can end its lease, and P1 still covers its saves. |
| Audit: an interrupted open in `followsLostEdit`; the recorded creation of a database; the user in the name of a journal's copy | They admit a needless copy, a refusal or a name, and no loss. |
| Audit: the other changes since 423e7237 | The [earlier verdicts](#changes-since-423e7237) hold. |
| `TestLinuxClientInterruptedInMidSave` waits for the old version | Stricter. The baseline must be the whole old version, where an empty file could have become an accepted result. |

## Changes from 55846bb0 to 5e8531d6

A model-run review. The model had written none of the changes, and nobody has reviewed its own. No change admits the loss of a flushed save. Tests that only follow a renamed call, or only gain cases, are left out.

| Change | Verdict |
|---|---|
| `parallel_smb_writes_survive_failure` | Weaker in one round, as the promise is: unflushed writes may be lost if both filers are killed while they are in flight. The file must still be a flushed state or a contiguous extension. A new round requires all writes after a pause of the clients. |
| `TestWriteThatTheDiskRejectsChangesNothing` | **Had lost a case.** Both disks now reject, but blocks reach the standby before the primary's disk has taken them. `TestWriteThatOnlyThePrimaryRejectsChangesNothingOnTheStandby` covers that, and passes. |
| `TestWriterWithoutAStandbyWaitsForTheLinkUnlessItIsDown` | Two failed uploads instead of one is right, because one stall ended the back-pressure. **Both limits followed the product's constants,** and are now numbers. |
| `TestRandomFaults`; `check_holds.go` in the simulation | Only additions. The second checks takeovers within 4 s by a standby that has not restarted. The first covers the other sequences of crashes. |
| `TestOutageAfterABurstBlocksNoOtherName` and `outage_locks_unopened_files` are removed, and `outage_locks_directory_after_burst` checks bounds | Leases ahead justify that. **Two bounds had no test:** three quick steps lock nothing, and a cut during a burst of deletions or mode changes locks no other directory. `TestOutageAfterThreeStepsBlocksNoOtherName` and `TestOutageDuringABurstLocksNoOtherDirectory` check them. |
| `testRevit`, `TestOpenMemberKeepsItsSetFromOtherOffices`, `sharedset_test.go` | A log is shared between offices by default, so its refusal is gone. **`testRevit` waited for the commit before all reads.** It now waits only before that of the log, whose open takes no lease. |
| `TestShortStallsCauseNoFailover` | Weaker by design: the first stall that must cause no failover is 0.65 s instead of 1.15 s, and later ones are 1.25 s. The limit for a failover is stricter in return. |
| `TestSaveBeyondOneGroupReachesTheHubWhole` cuts the link at the decision | Right. `TestSaveThatIsOnlyStagedHasNoEffect` covers an earlier cut. |
| `TestWaiterHearsOfUploadedChunksAtOnceExceptNearTheEnd`, `TestInvalidContinuationsAreRefused` | Their mechanisms are gone. `recalls/progress` and `TestInvalidPartsOfASaveAreRefused` check the replacements. |
| The fakes' `IsTermConfirmed`, the simulated object store, `runInterrupted`, the two scripts of shared models' copies, the empty `expected_failures.txt` | Stricter |
| `TestOversizedInputIsRefusedUnderAMemoryCap` | The same input meets an earlier limit. |

### Attempts on the real programs

| Load | Result |
|---|---|
| Concurrent writers of 30 MB without a standby, over SMB and the mount, in five orders. The store fails for 3 to 30 s, the hub is paused or killed, the link is cut or slows to 2 Mbit/s, or the standby returns. | Each of 25 acknowledged files is intact. In a store outage of 30 s, an appending writer went on after 13 s, but a random and a backward writer beside it waited for all of it. It is [fixed](bugs/starved-writer-waits-for-store-outage.md). |
| Bursts of write-opens and `rm -r` over a tree with shapefiles, geodatabases and models, beside another office's edits. The hub is killed, or either office fails over. | 217 saves of files, with no stale read, loss or copy. One creation got `EACCES` during the removal with the hub's restart. It is [fixed](bugs/removal-refuses-second-attempt.md). |
| A participant creates a shared model with 2,300 members | 120 s, with the filer's mutex held: each save of a member compared all sets of its group with all records. One pass takes that to 30 s, both on a loaded machine. A group's records, and without a lease on `NAME_backup` its listing, are still read for each member. |
| One save of that model, with an `rmdir` inside. The hub is killed and the link is cut during its commit, and another office saves next. | No mixed set, loss or wrong read, in one round. Each open of a member takes about 25 ms of CPU time. |
| The same for a geodatabase of 34,000 files | No result. The first save took 134 s and reached the other office, and the run timed out before the fault. |

## Changes since c23f99d5

A model-run review. The model had written none of the changes, and nobody has reviewed its own. No change admits the loss of an acknowledged save. Tests that only follow a renamed call, or only gain cases, are left out.

| Change | Verdict |
|---|---|
| `moveddirectory_test.go` | **Had lost two tests,** because a new test had replaced the file. Both are back, and pass unchanged. |
| Waits of 11 s in the tests of file sets, and `WaitCommitted` in `wholecommit_test.go` | Needed, since a set commits after 10 quiet seconds. They complete the set-up, and the assertions are the same. |
| `TestAddedSetExcludesOfficesWithAndWithoutItsProfile` | **Had lost a case:** it waited for the commit before the other office's open, so the lease could have moved without it. It now opens at once, and allows the feed 1 s. |
| `paused_save_commits_a_prefix` is replaced | Stricter. The same pause must now leave the whole old set, and a pause of 15 s is an expected failure. |
| `rmdir_in_outage_drops_save`, `TestRemovalOfAnUnsentDirectoryKeepsADueCopy` | **Weaker, as the product is.** A directory that was made and removed in an outage now reappears in these two cases, where it stayed removed. No bytes are lost, and the copy's directory still admits no others. |
| `TestRemovalOfAnUnsentDirectoryKeepsAnotherUsersVersion`, `TestUnsentDirectoryKeepsTheVersionsUnderItsPath` | The first requires a visible copy instead of a listed one, and the second one more listed copy. Both are still exact. |
| `TestOtherUsersFileThatIsRenamedAndDeletedInADirectoryOfAnOutageIsKept` | The save is in the history, and no longer a listed copy. The history must have exactly that version. |
| `TestOriginFollowsAnUnsentDirectory` | The origin in a removed directory is now that directory's name, whose records commit. Still exact. |
| `directories/move` of the hub's state | A `mkdir` of a passed generation is refused, where it merged with the moved directory. That was the bug. |
| `TestAppendsStayWhenAQuotaRefusesALaterOne` has no SMB case | The rule changed: that save fails again, as in 0.6.0. `TestQuotaFailsAnIncrementalSaveOverSMB` requires the previous version, and a copy with the appended bytes. |
| `failLock` leaves a journal | Narrower, as the rule is. After a failed lock, a file that has never used a journal is no longer kept from deletion. |
| The pair's fake salvage skips `KeyPartialLog` | It is a marker, and no save. |
| The mutations `members-commit-apart` and `no-base-check` | They follow the code, and the first now disables both waits. Neither was run. |
| The datagram tests' timeouts | Needed, but **incomplete, and for a wrong reason.** It is [fixed](unreliable-tests.md#the-set-up-of-the-datagram-tests-gets-no-response). |
| `scripts/test.sh` | Every stage still decides the result. The linter's standard set includes `go vet`. |
| More clusters and scripts at once | No check changes, but each test gets less processor time. |
| `run.py` leaves out `load/` | **CI runs none of these 13 scripts,** so it would not notice the return of their bugs. |
| The scripts of independent tests, against their originals | Only imports, set-up helpers and docstrings differ, except in the next row. |
| `large_rename_in_outage_stops_saves` | 600 files instead of 9,000, with a new check that the standby stays in the log. 0.6.0 fails that check, but no longer the two original ones. The original size was not run in this review. |

### Promises in the manual

These are narrower than at c23f99d5:

- An office holds 1,000,000 uncommitted changes only with 14 GB of memory.
- A directory from the present outage can be renamed only below 24 MiB of metadata, and a removed one can reappear.
- A call that needs the commit of a shared model is refused after 8 s, and a shared log cannot be changed through a mapping once a second office has written it.
- The alert counts changes once the link has committed them.
- Other offices read a file set's save 10 s later than before, and an outage in that time keeps it from them.

## The undone fixes for quotas, and three earlier changes

A model-run review. The model had written none of the changes, and nobody has reviewed its own.

| Change | Verdict |
|---|---|
| 9adc02f5 replaces three tests of a quota's refusals with `TestLaterWriteDoesNotPublishARefusedSave` | The cases that expected a successful save went with their mechanism. Those in which a later write must publish nothing are covered. **Three cases had been lost:** another handle of the same client, one that was refused too, and an open that overtakes the release. So had the check for visible copies. `TestRefusalFailsTheSavesOfOtherHandles` has them, and passes. |
| `TestSavesInARemovedDirectoryOfAnOutageReachTheHistory` (37639bc5) | **Weaker, as the product and [its rules](../docs/rules.md) are:** the remover's own saves reach no history. That case had been deleted. It is back, and requires an empty history and a directory that stays removed. |
| `checkDroppable` (37639bc5) | **Weaker than the new rule needs.** It admitted any record in any unsent directory, and a directory whose records stay. It now requires that a directory goes with all its records, and that its saves are one user's. It cannot tell whether that user is the remover, which the previous row's test covers. |
| The repeated lookup in `TestDomainUsers` (6022c251) | **Weaker than its comment said,** since it repeated a lookup after any failure. It now does so only after the timeout of 1 s. |
| The tests of `multiraft` (32f8d1c4) and of the verification of small files (2946db9c) | Only additions. |

## The tests that changed with the withheld commits

A model-run review. The model had written none of the changes, and nobody has reviewed its own.

| Change | Verdict |
|---|---|
| baf9acc0: the lookup of a moved directory waits for the archive | Correct, by reading. It looks only at a name's first unarchived change. That is the move, because its announcement was archived and the name has been locked since. A listing still returns the previous head, but as announced, so a write-open asks the hub. |
| `directories/decided_move` expects `UNAVAILABLE` (baf9acc0) | Stricter. The line that 7355bafd had put there expected the bug. The scenario does not show that a waiting lookup returns the new head; only a load script, which CI does not run, has that case. |
| `TestCommitsFinishAtThePaceOfASlowStore` allows 4 request times instead of 3 (8b55f0c5) | **Weaker than needed.** At requests of 3, 5, 9 and 17 s the longest commit of a new name takes 2.5 request times, and 3 is restored. At 6 and 7 s it takes 22.6 and 23.9 s: the attempt's timeout of 15 s, and 1.3 request times for its repetition. That is a real cost of withholding announcements. The case of 6 s keeps 24 s, as the timeout plus the test's limit for one commit. |
| `TestCommitWhoseResponseArrivesAfterTheRestoreIsRepeated` reads the previous version (8b55f0c5) | **Weaker:** it also passed if the hub had never applied the commit. It now requires that a read at a future time succeeds before the save and fails after it, which only a withheld version causes. |
