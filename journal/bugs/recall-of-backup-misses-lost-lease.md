# An office refused the recall of a backup although its document's lease had moved

**Found by.** The simulation (`save-refused`), in seed 940005169 at c944921c.

**How it showed.** A cut-off office was in the middle of a save by rename, with a handle on the backup, when another office got the document. The link returned, and the second office's save failed at the deletion of the backup.

**Cause.** The recall [waits for that handle if the document is on a branch](save-on-branch-locks-backup.md). The office knew of the revocation, but no call or commit had yet made the edit session a branch.

**Fix.** The recall checks the document's lease first. It is still refused if the handle stays open for over a second.

**Test.** `TestRecallOfABackupWaitsForASaveThatHasJustLostItsLease`. The seed passes at c944921c with this change.
