# Tracing the suspected losses at c2f7336e

## Problem

The fault test, four seeds of the simulation and an independent audit had reported failures without a cause. Each was traced in its record,
and then repeated as a directed test in `internal/edge/vfs`. None had destroyed a save.

## Faults of the product

Each directed test fails at c2f7336e. Those of the fixed faults are in `audit_test.go`.

| Report | Cause | Ended by |
|---|---|---|
| The fault test, seed 1: two visible copies of one save | One user saved in an outage. A colleague opened the document, and renamed it to `F14D6FDA.tmp` after the term; then both filers were killed. The recovery put the document back by logging the first user's bytes on the colleague's branch, and the hub keeps one copy per user | No recovery undoes a rename |
| Seeds 980013135 and 980020572: LibreOffice's reopen is refused after the term | A second process of the same user had joined the edit session before it ended. The session's `editor` stayed the last process that had saved, so the second one's temporary file counted as a pending save only while it was younger than 1 s. A stalled standby made it 2.6 and 4.9 s old. With one process the test passes | One rule for the reopen of a save |
| The audit: a wrong mode, twice | A rename gave a file the mode of the one that it replaced (0644), or that had been deleted there 1 s earlier (0664), because the filer took it for the temporary file of a save | Fixed by [the rule that a rename keeps the permissions](ntfs-permissions.md): `TestRenameOverAFileKeepsTheModeOfTheRenamedFile` |
| The audit: `roaming-1#3` only in a listed copy, without a fault | A colleague's open (18 ms) fell inside the save's rename into its temporary directory (381 ms). His load was recorded under the backup's name. With the open before the rename the test passes | A load counts for the name that was opened |

The audit's reports of the missing `doc2.dwg` follow one `unlink` that took effect although it had returned `ECONNABORTED`.

## Errors of a checker

The tests are in `tracedoutcome_test.go`, and pass at c2f7336e.

| Report | What happened | Change |
|---|---|---|
| Seed 980076717: a needless copy | A user's saves of a database were rejected. Her next process loaded the head, her own earlier version, and replaced it. She had known another version, so that read was no proof, and the head became a *listed* copy | `isReloadOfOwnVersion` accepts a listed copy if the same user has an acknowledged save in between that the replacement lacks |
| Seed 980077176: a needless copy | A file was moved to a name and back, and 0.6 s later its mover created that name. Those are the calls of a save, so the new file continued the document. Its first author later replaced it, and counted as having known an older version. The copy was *listed*. After a longer pause there is none | `isReloadOfSuccessor` accepts a listed copy if a descendant of that user's save had been moved to the name before |
| The audit: two write-opens after the term | Each was the reopen that ends a save by rename, at once after its last call. The save had stalled for 3.3 and 3.9 s with the document closed, and the audit's checker recognized a reopen only within 1.2 s of the close. Both got their own save, on its branch | None. A save in progress continues after the term |
| The audit: three moved files with two links | An office moved a leased file and lost its link before the commit. After the term another office moved the same file. Both renames had been acknowledged, so both names exist, and the hub recorded a conflict for each of the three. They are two independent files. The checker had counted equal contents | The guarantees state it |

Both seeds pass at c2f7336e with those two rules. They are the only changes of a check, and neither accepts a visible copy. No test was replaced or deleted.

For the moved file, the hub could instead drop the late rename. That would undo an acknowledged call, and lose the contents if the other office had deleted the file.

## The history checker's `hasUnconfirmedTerm`

87e1fe69 was suspected of accepting write-opens after the term. It does not: the function excuses a *refused* reopen, in `checkRefusals`, and `checkWriteOpens` never calls it.
`TestWriteOpenAfterTheTermIsRejectedWhateverFilerWasAbsent` opens a file at 18 times after the term, for each of 276 absences of a filer, and requires a violation of P2 each time.
It fails if `checkWriteOpens` gets the same exception.

The exception is still wider than the product needs, since the record lacks the times of clock readings and renewals. `long_absent_standby_refuses_leased_files` checks that difference.

## Wrong guesses

- The duplicate copy looked like a salvage of both killed filers. The hub's audit log has all copies in one commit of one filer.
- The two needless copies had been recorded as visible. Both are listed.
- The refused reopens had been blamed on the stalled standby alone. It only exposes the second process.
- The same undo seemed to explain a copy that the head already included, in the fault test's seed 4003. With a committed document the hub discards the undo, so that test passes at c2f7336e too.

## Not traced

The records of two earlier runs of the fault test no longer exist: that copy of seed 4003, and the copies after [an `fsync` that failed on a lone filer](real-fault-traces.md#open).
Seed 4003's other report, a repeated copy, has the symptom of the first row above.
