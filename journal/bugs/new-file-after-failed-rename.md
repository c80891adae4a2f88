# After a failed rename, a new file left a document only in its backup

**Found by.** `TestShortAuditLosesNothing` (`P1-durable`), once, on eight busy cores. The test kept no record, so this cause is inferred: it gives that finding, and I found no other.

**How it showed.** A workbook's only acknowledged version was under its name in no office, and in no copy.

**Cause.** A save renames the document to its backup, and the second rename fails, as in an outage without a standby. The user finds the document missing, and creates a new one.
That client has loaded the removed version, which counted as proof, so no copy was kept, and AutoCAD's next save deletes the backup. [After a failover](new-file-replaces-interrupted-document.md), or once the edit session had ended, a copy was kept.
The gap lasts longer since 48c7337f, which no longer undoes an acknowledged rename.

| Attempt to reproduce | Result |
|---|---|
| 20 audits, 14 of them on a saturated machine | No such finding, but [a crash](member-probe-crashes-filer.md) |
| 12 with up to 3 s between a save's renames | None. Nearly all interruptions were failovers. |
| 10 with many files above 1 MB. Wrong guess: the lost version had an unusual size. | None |
| Three interruptions and three delays, on simulated time | No copy after a refused or failed rename, if the creation came within 15 s |

**Fix.** A failed rename to the document's name interrupts the save, as a failover does. A repetition of the rename makes no copy. The audit's test now prints the events behind a finding.

**Test.** `TestOnlyANewFileAfterAFailedRenameKeepsTheRemovedDocument`.
