# The last failures of the uncooperative editors, and a review of their checks

## Problem

At `758ffa7`, 25 of 20,000 seeds failed, and several checks had been [relaxed](uncooperative-editors.md) by their own author.
Each round below ran new seeds and real faults, and traced every failure. File sets are counted apart, and have their own entry.

## Faults of the file system

All but the two that are marked have a directed test in `recovery_test.go`, `secondclient_test.go` or the collector's `removal_test.go`.

| Symptom | Cause | Change |
|---|---|---|
| A resumed save is half zeros | A takeover without the write markers guarded blind writes in memory only. A second failover dropped the guard | The markers count as complete only after the guard has ended |
| Empty heads, stale write-opens, copies without a fault | A failed replacement sent `Remove` without its facts, so the state machine saw an invalid lease and branched | The event has its facts |
| An empty head | Another client's close flushed a file that its creator had not written yet | The creation is an unsaved change of the creator |
| A lost save | A client renamed its save away, and another client's new file superseded both records in the log | That file gets its own edit session ID |
| A lost save | A failed write to a replaced file superseded the whole save in its recovery copy | The failure is recorded for such a file too |
| A lost save | A handle saved into the backup that another client had made, while the document was absent | It gets a recovery copy |
| A lost save | A moved file was replaced without proof, and the group was applied after a rejection | The move counts as a save |
| A lost save (real faults) | A save renamed its own version to the backup and lost the lease. Another office created the document | The next file lists that version |
| A lost save (real faults) | With a retention of 5 s, the version that a stalled save had removed was collected before the replacement | It stays for a day |
| A lost save after a restore | A deletion that the next mutation replaces is never applied, so the restored head seemed to survive | It is preserved |
| P3 | The stored edit session of a pending write-open kept the head from before a commit | Commits advance it |
| P3 | A write-open that never returned admitted its user to a branch | It is refused |
| P3 | The lock on a new file that a failover had lost kept its set's branch, which hid another office's file | A lookup ends it |
| An empty head | A temporary file's save was rejected with its set, and the client renamed the empty version that had announced the name | That version has a derived content ID, and replaces no document |
| A lost save; a missing document (real faults) | `.bak` counted as a backup only for AutoCAD's extensions, so the rename looked deliberate | It counts for all |
| A torn head | A client resumed its save while another handle kept the replaced file open, so its marker was not yet discarded | The reopen discards it |
| A lost save | A creator's handle followed its file to the backup, and creators got no recovery copy | Only until their first save |
| A lost save | A client reloaded another's unfinished save, and then replaced its own version "with proof" | That read ends the proof |
| A stale journal | A salvaged journal became the head beside a database that had been saved without it | It always goes to a copy of the set (`fileset_test.go`) |
| A mixed file set | One machine salvaged a member into a copy, and the other's group was then applied without it | It is applied too |
| P2 (real faults; no directed test) | Calls that blocked the directory stopped the timer of a handle lost in a failover, for 24 s at a term of 10 s | After a term the reopen needs a lease |
| A refused or rejected save | A slow save had published its temporary file, whose name then needed a lease | The user's own temporary file needs none during an outage, and never rejects its document |
| A refused save | The temporary file aged while the reopen or its flush was waiting | Waiting is not idle time |
| `ESTALE` (real faults) | The kernel's second attempt was expected for 50 ms, and one lookup took longer | A slow lookup renews that time |
| A listed copy for a visible one | A read during the save hid the version that it began with; a client without a record inherited its user's later save | Both keep the older knowledge |
| Needless copies | A plotter's own branch made it look like an editor; vim's deleted backup was listed; its leftover backup became visible (no directed test) | None counts |

The causes of the findings of the real faults were inferred from the record, which has no call trace. The tests show that those mechanisms were faulty.

For the unleased temporary name, the first design left its mutations out of the request (`09b9c2b`). It could not handle a backup that
still exists at the commit. `8e6b440` sends them as companions, which the hub lists instead of rejecting the group, and is shorter.

## Wrong guesses

- The zeroed save was blamed on the empty publication of its temporary file. That publication keeps the marker.
- The branch after every failed replacement had been taken for intended, and a check had been relaxed to accept its copies.
- A conflict whose copy was missing looked like a fault of the hub. A branch had deleted that member of its set, which resolves the
  conflict; the fault test read resolved conflicts too.
- Three runs seemed to hang in the final reads. They had been waiting for the documents that were left in `.bak`.
- Six of the first eleven directed tests passed without their fix. One reason: a killed task runs its deferred calls, which deleted the stored write-open.

## Review of the relaxed checks

| Check | Finding |
|---|---|
| Any copy is excused after a failed save in its office | It hid the fault above. **Removed** |
| Any recovery copy of an uncooperative editor is excused | **Tightened:** that office has an earlier, a failed or a following save of the document |
| The fault test excuses any rejected uncooperative save | **Tightened:** it needs a failure, a lost lease or machine, or a replaced file. The record has no opens of these editors, so the interval is still wide |
| An empty version may follow a deletion | **Tightened:** its mutation is no save. It may now also be the first version |
| A finished save's reopen may be refused | **Tightened:** only after a recall or a risk to the lease |
| A save in a temporary file counts as kept | Later narrowed: only a conflict or recovery copy of that file counts |
| A save that deleted the document and failed need not keep its ancestors | The calls are those of a deliberate deletion, but a refused deletion counted too, which hid losses from `P1`. **Tightened** |
| Listed copies of names without a lease; a refused save that the partner commits | Kept; each names its cause |
| A displaced head of an uncooperative editor needs no cause | Kept, and counted. The rules make such a copy for a handle on an older version |

Six checks were wrong, and now accept more:

- The replacement of a rejected save is also sought in the history of its set's copy.
- A move onto a name has no proof, so a listed copy is right.
- A write-open that outlasts an outage may get a branch that contains the last earlier commit.
- A temporary or backup name may become a copy if some office had an outage, since that office may hold the name.
- A head that a failed save had deleted in the same office needs no visible copy. The history omits that deletion.
- In the fault test, an editor that closes its branch and reopens without reading gets the latest commit. Its next save counts as one without a lock.

A preview whose close reconnected was also credited to the new client, which had read nothing.

## Results

| Commit | Seeds from | Failed seeds | Of these, file sets | Real faults | Runs that failed |
|---|---|---|---|---|---|
| `59298dc` | 300,000 | 32 of 40,000 | 18 | 372 | 2 of 12 |
| `09b9c2b` | 400,000 | 37 of 60,000 | 26 | 615 | 4 of 15 |
| `8e6b440` | 500,000 | 29 of 60,000 | 7 | | |
| `6d96067` | 700,000 | 5 of 28,000 | 3 | 837 | 4 of 27 |
| `561b11e` | 800,000 | 14 of 80,000 | 7 | 372 | 3 of 12 |
| `29e75da` | 900,000 | 6 of 100,000 | 3 | 1,170 | 4 of 45 |
| `267c2d0` with `a6caa78` cherry-picked | 1,000,000 | 11 of 100,000 | 7 | 1,080 | 1 of 45 |

The checks changed between the rounds. Real faults ran on three offices with a term of 10 s and a retention of 5 s. In the last two rounds
the seeds ran on the same machines at a low priority. The last round lost no save. All 44 mutations were caught shortly before `1874705`.

## The last traced seeds

Each has a directed test in `internal/edge/vfs`, and none lost a save. Four were faults of the file system.

| Seed | Commit | Fault |
|---|---|---|
| 900000381 | 14465fb6 | [A write-open returned a rejected file](bugs/write-open-returns-rejected-new-file.md) |
| 900000517 | 14465fb6 | [The first save after a failover was refused](bugs/first-save-after-failover-is-refused.md) |
| 900009138 | 14465fb6 | [Repeated failovers kept a document missing](bugs/repeated-failovers-keep-document-missing.md) |
| 840001387 | 6f44f157 | [A needless listed copy](bugs/save-through-directory-lists-loaded-version.md) |

In the other four a check rejected documented behavior. Each seed passes at its commit with the corrected check, and `rarefailure_test.go` asserts the outcome.

| Seed | Commit | What happened | The check now accepts |
|---|---|---|---|
| 900001669 | 14465fb6 | A user who had written an older version loaded and replaced the head after its directory had moved. A reload is no proof, so the head was listed | A reload of a descendant of her own save under a new path |
| 900003930 | 14465fb6 | A user moved a colleague's file away without proof, and its path got a new file in another directory. The moved version was listed, because a save that later deletes its backup makes the same calls | A listed copy of a moved file whose former path has a new file |
| 7201353 | 72b0dfcd | A failover interrupted a save on a branch. Its user found the document missing 14 s later and created it. That continued the branch, and became the head and an applied copy | 30 s more after a lease risk, for a new file after the same user's unfinished save |
| 25083177 | 2f11672 | A stalled save recreated its document. The commit waited 1.5 s for the deletion of its backup, and then drew one of the simulation's slow uploads. Another office missed the file after 3.1 s | 3 s from the end of that upload |

## The latest run

At 9e0ebc9f, 1 of 9,000 seeds from 910000000 failed. Seeds 8036 and 9001 pass there. No check was changed.

| Seed | Fails at | Fault, now fixed |
|---|---|---|
| 910001794 | 9e0ebc9f | [A listed copy that should be visible](bugs/reader-of-unfinished-save-counts-as-plotter.md) |
| 8036 | 6439cedd | [A refused save](bugs/save-on-branch-locks-backup.md) |

With both fixes on be300854, 3,000 seeds from 910009000 passed.

## 100,000 seeds at ca78e8e

15 seeds from 930000000 failed. Nine were faults that are now fixed, each with a directed test, and they pass at ca78e8e with those changes.

| Seed | Check | Fault |
|---|---|---|
| 930001667 | `P5` | [A colleague's version was left only in the history](bugs/read-after-save-to-replaced-file-is-proof.md) |
| 930061269 | `P5` | [A log was never salvaged](bugs/replay-waits-for-fences-of-abandoned-session.md) |
| 930006699 | `P3` | [A stale write-open after a frozen clock](bugs/frozen-primary-admits-member-without-handle.md) |
| 930095254 | `hidden-copy` | [A listed copy that should be visible](bugs/read-overtaken-in-place-leaves-no-record.md) |
| 930075803, 930083536 | `save-refused` | [An edit session ended in mid-save](bugs/wait-for-temporary-name-ends-edit-session.md) |
| 930025419, 930068828, 930098306 | `save-refused` | [A reopen was refused because the editor's owner file was gone](bugs/reopen-refused-without-owner-file.md). So was one in 1093000588 at 8bd377f0 |

One is [open](bugs/disk-image-revives-refused-save.md). In the other five a check rejects documented behavior. Those checks are unchanged, so new seeds can fail in the same ways.

| Seed | Check | What happened |
|---|---|---|
| 930098659 | `needless-copy` | A user who had written a former file of that name reloaded and replaced the head after its directory had moved. A reload is no proof, so the head was listed |
| 930033021 | `P3` | A read had the right label. The hub had crashed before it answered that version's commit, and its rebuild lacked the commit. The check knows only answered commits |
| 930009392, 930000943 | `needless-copy` | A file in a moved directory was deleted without proof, and one of its paths had another file. That [lists the deleted version](bugs/swapped-directory-hides-edit.md) |
| 930094023 | `causeless-conflict` | A failed save was undone during a cut, and the undo went to a branch, which kept the previous save as a copy too. The fence was unchanged, so the term of 3 s must have lapsed on the filer |

At 8bd377f0, 2 of 10,000 seeds from the four concentrated ranges failed. In 4093002074, a document named `*.tmp` was created without a lease and collided, and the check did not expect the copy of its backup.

At c944921c, 1 of 6,000 seeds from 940000000 failed, with [a refused save](bugs/recall-of-backup-misses-lost-lease.md) that is fixed.
At 75ce0df6, 1 of 6,000 from 941000000 failed. In 941005503 (`exclusive-create`), an office created a name under a directory lease 34 ms before a cut, and the hub [gave that name to another office](bugs/outage-locks-new-directory.md) within the term. That design is reverted.

Two older seeds were also errors of a check. Seed 9001 at 01de55ae made [the applied copy that an advanced wall clock causes](bugs/frozen-clock-keeps-revoked-fence.md).
In name seed 500011, a process replaced a member of a `*.gdb` of which it had read an older version. The check accepted the copy, and now also accepts the directory that holds it.

## Seeds from 960000000

No check of the simulation was changed.

| Seed | Check | What happened |
|---|---|---|
| 960002562 | `causeless-conflict` | [A deleted backup became a visible copy](bugs/deleted-backup-becomes-visible-copy.md). It is fixed |
| 960007537, 960010059 | `needless-copy` | A file was moved or deleted without proof, and a directory's move put another file under one of its paths. That [lists the version](bugs/swapped-directory-hides-edit.md), as documented |
| 960004913 | `missing` | A stalled save recreated its document, deleted a backup with the same stem, and stalled in its next save. The commit had not come after 4.9 s. By the code, it waited for that member of its file set |
| 960031751 | `save-refused` | An office on a branch kept saving after its link had returned, and refused the recall of the backup. The lease holder's save failed at the deletion of that backup. It is [fixed](bugs/late-save-on-branch-refuses-recall.md) |

## 40,000 seeds from 100000 in each range

They ran with the [backup's new rule](backup-guess.md), and one failed. In 106084 (`save-refused`) a slow save had published its temporary file, whose lease was valid, and the shard of its directory's name was down.
The path could not be verified, and only the other ways into `lockWhileCutOff` knew that a user's own temporary file needs no lease. That function now decides it (`TestPublishedTemporaryFileNeedsNoVerifiedPathInAnOutage`).

Seed 4000201166, from a later run, (`hidden-copy`) is documented behavior. A document named `*.tmp` was absent at the hub and recreated in an outage, so it counted as a temporary file, whose copies are listed. The check is unchanged.

## An attempt to repeat the needless copies

3,000 seeds from 7700000 and 6,000 from 8800000, spread over the five ranges, made no needless copy, so there is no script for one. One seed failed: 4008800960 (`hidden-copy`).
Its document is named `*.tmp`, was absent at the hub, and was saved in an outage. That looks like 4000201166 above, whose copies are listed by rule. I did not trace it further.

## Open

- The audit found [other open faults](audit.md#the-long-runs).
- At 6d58674b, 4000010628 (`P5`) and 4000011272 (`P1`) lost a save, 1000011467 (`torn`) committed an empty version, and 4000010513 failed `hidden-copy`. All four have one cause, which
  [the rule for backups in an outage](bugs/unlisted-backup-name-blocks-save.md) introduced after c2f7336e, and pass at 6d58674b with the fix. No check was changed.
  - A client that had created `~$Draft0.3C9E8AB3` counted as its editor, so `~$Draft0.xlsx` counted as that file's backup and needed no lease. The document then had a companion's
    edit session, in which a second client's save superseded the first in the log. The test of `IsEditor` was meant to exclude new files, but their creators have that flag too.
  - Now an edit session that has neither found nor replaced a file admits only a backup with a known name (`TestDocumentIsNoBackupOfItsTemporaryFile`). The seeds' calls are refused, as in any outage without a lease.
  - A document can still be admitted as a backup, but [that no longer changes how its saves are kept](backup-guess.md).
- A fault test once left [a rejected save under its temporary name](bugs/rejected-save-stays-under-temporary-name.md). The hub no longer discards such a rename.
- At 50109993, 2 of 4,900 seeds failed. 1000003960 (`P5`) is fixed: an open just after a colleague's rename had its write marker only under the former name, so after a failover the rest of the save landed on the colleague's version.
  112 was [an error of the check](checker-review.md#a-third-review-two-excuses-of-the-simulation-and-the-second-reviews-changes).
- Seed 1000000128 failed `P5` on an intermediate commit, after a colleague had deleted and recreated an open document during a hub's rebuild. That commit is not in the history, so it cannot be traced.
  The seed passes at 50109993, cd7c68d2, 02e8d6ac, f63b8cd9 and 423e7237. Of 8,000 other seeds with its scenario's parameters, none lost a save.
  Seven failed `P3`: an office read a commit that the hub had applied and [not yet archived](archived-commits.md#options), the hub was destroyed, and the repeated commit became a conflict copy.
  That is a documented limit. The check is unchanged, so other seeds can fail in the same way.
- The [real faults from e294ace9](final-measurements.md#real-faults-and-seeds-from-e294ace9) left five violations, and none lost a save: two copies after [a brief takeover](bugs/brief-takeover-ends-proof.md),
  two probably from [a chance match of words](bugs/chance-words-reveal-copy.md), and [a wrong error](bugs/lone-filer-reports-missing-lease.md). Each has a fix with a directed test, and its entry says what remains. The long runs have not been repeated.
- The findings of the real faults are [traced and fixed](real-fault-traces.md). That entry has the later runs, and what they left open.
- The 12 seeds from 9000000 that failed at 3cb6a61 are [traced and fixed](set-recovery.md). That entry has the later runs.
- Not traced, and not seen in those runs: two listed copies that should be visible (1011546, 1052453) and a recovery copy without a cause (1035256), all at `267c2d0`.
- The eight seeds that failed at 2f11672 are [traced](checker-review.md#the-eight-seeds-that-failed-at-2f11672).
- At 80feee9, 7 of 28,000 new seeds fail. Fixed: 820020302 (`P5`) [lost a save](bugs/reload-after-missed-save-hides-edit.md), 1000500206 [mixed a database with another office's log](bugs/restore-releases-database-before-its-journal.md),
  and 820004834 and 820015347 [accepted a revoked fence](bugs/rebuild-accepts-revoked-fence.md). So is 820004582, whose [listed copy should be visible](bugs/overtaken-read-hides-edit.md). 820003635 and 1000501475 make needless copies. 16,000 other seeds passed at 5946e4c.
- The needless copies of 820003635 and 1000501475 are traced. Neither is visible, and both follow documented rules that the checks do not model.
  - 820003635: a filer took over during an outage, and a user reopened her document just before its first renewal. A new primary has no term, so her saves became the head and an applied copy. The check allows that only for 3 s after the takeover.
  - 1000501475: a file was deleted without proof in a directory that its office had moved, and the former path had a file of that name. That [lists the deleted version](bugs/swapped-directory-hides-edit.md).
- New seeds that failed earlier, 9 of the last 26,000. None loses a save.
  - Five (`P2`): [a rebuilt hub accepts a revoked fence](bugs/rebuild-accepts-revoked-fence.md). I traced two such seeds. It is fixed.
  - One (`save-refused`): after a restore, AutoCAD's second rename did not find its committed temporary file. It is not traced.
  - 2076000410: an office handed off one member of a file set while another member's save was still in the backlog of an outage. That save became a needless visible copy.
  - 2075000944 and 75000565: a needless listed copy, after a restore and after the move of a directory.
- The audit found 5 copies without a known cause in about 17,000 saves, and one refusal of an unused file beside a cut. They are not traced.
- One of 17 long fault runs made a needless visible copy of a committed version, after a save by rename had failed between its renames and its office had lost the lease.
- Not traced, and seen on intermediate commits: needless copies in seeds 700262, 711626 and 79000482, refused saves in 700563, 710216 and 710623, and `torn` once in seed 33, which passes on later commits.
- Once on real processes, uncontested saves became visible copies after an unanswered directory move and the kill of the standby. It was not reproduced.
