# Acknowledged calls are final

## Problem

The filer inferred which calls form a save. If a failover or an error stopped one between its renames, it put the document back after 30 s.
A wrong inference undid an acknowledged `mv` or `rm`, and a missed one left the document missing anyway. Each fix added evidence: the remover's client, its openers,
whether its process had ended, the names of temporary files. An editor that deletes its document beside its own autosave makes exactly the calls of a save, so no evidence could be enough.
The undo also logged a colleague's bytes again on another user's branch, which made a second copy of one save.

## Rule

No failover, restart or timeout undoes an acknowledged rename, deletion, `close` or `fsync`. Only the publication of names waits for the rest of a save, for at most 30 s.
That bound is checked in one place, `isPublicationOverdue`, and spans failovers by the record's wall time. Using that time within one term too split a save when the clock jumped (seed 6062).

Writes that no call has acknowledged stay out of the head, unless they only append, contiguously and without a truncation (`vfs/append.go`). Their checkpoint is stored as a version with its base,
and the next primary publishes it if that base is still the last version. Members of file sets are exempt, because half of their save must not be published.

## Deleted

`finishedremoval.go`, `unfinishedsave.go`, `savehint/temporaryname.go`, the `Interrupted` state with its event and effect, the colleagues' view of a missing document, and three fields of the stored edit session.
That is 537 lines of product code, for 129 new ones and the 55 of `append.go`.

Two files that the plan had listed stay:

- `stalledsave.go` undoes nothing. It refuses a call that needs a held group after 8 s, and names the user. Without it that call would wait for up to 30 s.
- `replayedsave.go` keeps only its case for file sets, which must not be published in parts. A removal or an emptying in an abandoned log is now replayed.

## What went wrong

- The editor's backup was the only sign of a save whose temporary file has an unknown name. It also held a plain `mv plan.txt plan.txt.bak` back for 2 minutes. Without it, 5 cases of
  `TestDocumentStaysReadableElsewhereFor30SecondsOfAStalledSave` published after 5 s. The sign is now a file that the same client has just created.
- Once a stalled save's removal is published, a colleague can create a file under that name. The resumed save counted as a plot, and left his file in a listed copy.
  The first fix used the record of the removal, which a user who wrote the first version does not get. The end of such an edit session now counts as a lost edit, so the copy is visible.
- That mark applied to any later save. After a plain `mv c/a save.tmp` beside a new file, an overwrite of the other office's new `c/a` made a visible copy (`TestRandomOperations`, seed 2).
  It now applies only if the user's next save is a rename, which resumes or repeats the stalled one. Tying it to the temporary file would have missed a retry with a new one.
- Appends under an expired lease were exempt, on the guess that a branch becomes a copy anyway. An uncontested one is applied, so a failover made a needless visible copy. They now continue the branch.

## Costs

- After a failure in mid-save, a document exists only as its backup and its temporary file until its program saves again. If the save had deleted it, the previous version is only in the history.
- A save that takes more than 30 s between its removal and its replacement leaves the document missing in other offices meanwhile. That was 2 minutes, or unlimited while the new file was open.
- A save in place that begins with appends, and is cut off before its first overwrite, leaves those appends in the head.
- `wait-committed` publishes a removal that has been idle for 3 s, unless the new file is open.

## Changed tests

The controls of the three scripts that a single server also fails were repeated in a local directory, with a killed program.

| Test | Expected before | Expects now |
|---|---|---|
| `failover_keeps_deletion_of_save` | Both documents return | Exactly the temporary files in both offices, and the deleted versions can be restored |
| `failover_leaves_document_renamed`, `failed_save_leaves_document_missing` | The document returns | Exactly the backup and the replacement, within the same or a shorter time; the name is free |
| `failover_leaves_sed_document_missing` | `plan.txt` exists | The backup and the complete temporary file |
| `failover_commits_first_childs_output` | The previous or the whole output | The first child's output, a failed script, and the previous version in the history |
| `long_pause_hides_deleted_document`, now part of the scenario `stalled_save_hides_document` | Never missing | Present for 9 s, then missing or unchanged, then the new version; the previous one is in the history |
| `end_session_misses_removed_name` | The colleague loads the restored document | He starts an empty file; his edit, hers and the backup are all visible |
| `TestFailoverUndoesNoRemoval` (was `…UndoesARemovalOnlyInASaveOfOneClient`) | 8 of 17 cases undone | The whole tree as the program left it, in all 17, and in the other office after 32 s |
| `TestDocumentStaysReadableElsewhereFor30SecondsOfAStalledSave`, `TestDocumentIsNeverMissingInMidSave` | Readable for 100 s and 40 s | Readable for 29 s and 28 s; the first also requires the publication |
| `TestMoveAfterASaveInPlaceIsPublishedWhileItsProcessRuns` | Published once the process has ended | Published while it runs |
| `TestRepeatedFailoversDoNotPostponeThePublicationOfAnInterruptedSave` | The undo is not postponed | The publication is not |
| `TestColleagueCannotTakeTheNameOfAnInterruptedSave`, `TestInterruptedSaveLooksTheSameToThePreviousEditor` | A colleague reads the removed version | He sees the names that the editor sees; the first still requires his refusal |
| `TestSaveThatAFailoverInterruptsForGood…`, `…CommitsWithinAMinute`, `TestSaveThatFailsBetweenItsRenames…`, `TestFailoverAfterARenameToBak…`, `TestSaveThroughANewDirectory…`, `TestDisconnectBetweenTwoRenames…`, `TestRefusedReplacement…`, `TestFailedReplacement…`, `TestFailoverKeepsTheDeletionOfAnUncommittedDocument`, `TestFailoverKeepsADeletionBeside…`, `TestReplayAppliesTheDeletionOfAnUnfinishedSave`, `TestReplayAppliesTheChangesBeforeAnUnfinishedSave` | The document returns | The exact tree that the calls left |
| `TestLaterSaveDropsNoRecoveredCheckpoint`, `TestRewriteKeepsACheckpointWhoseLossWasNotReported`, `TestAppenderContinuesAfterOneError` | A lost append is a copy | The same for a write that leaves a gap or overlaps; `append_test.go` has the appends |
| The model of `editsession` | An interrupted save is undone | That invariant and its mutation are gone with the effect |
| `TestRandomNameOperations` | A removed file may return after a failover or an error | It may not |
| The fault test's `integrity` rule | Missing only for the failed save's user, for 30 s | Missing for anybody, from a failed save by rename until the commit of its retry |

The fault test's editors never saved again after a failure, so a document would have stayed missing. That user now looks for it, and saves the buffer again if it is missing.
A marker file identifies each moving directory meanwhile. The simulation's checks are unchanged.

## The failures that had no trace

Their commits had not been recorded, so the seeds ran on every sixth of the 209 candidate commits.

| Seed | Fails at | Cause | Does the rule end it? |
|---|---|---|---|
| 700563, 710216, 710623 | 02921788 | The lease holder's save was refused at the deletion of its backup, which an office that had lost the document still held | No. That is [a branch's lock on its backup](bugs/save-on-branch-locks-backup.md), fixed since |
| 700262, 711626 | 02921788 | A user who had written an earlier version loaded and replaced the head after its directory had moved. A reload is no proof, so the head was listed | No. It is documented, like seed 900001669 |
| 79000482 | 129036c2 | A save deleted its document in an outage, and its rename failed. The user created the document 23 s later, which continued that branch | No. It is the outcome of seed 7201353 |
| 1035256 | 267c2d0 with a6caa78 | The close of a duplicate descriptor had saved a version. The next save through that handle failed its `fsync`, and withdrew that version into a recovery copy | No. A close after which the handle writes on still counts as part of one save |
| 33 | None of the 35 commits | Not reproduced, and so not traced | Unknown |

AutoCAD's refusal after a restore, the audit's refusal, and the copies after a failed rename and an unanswered move have no seed and no record.
The copy after a failed rename matches the undo on a branch, which logged a committed version again and is gone. The others remain untraced.
