# A failover did not undo a save that had renamed its document first

**Found by.** An independent, model-run test of the fixes for permissions, as a suspicion.

**How it showed.** A program renamed `plan.dwg` to `plan.bak` and wrote `sav1.tmp`. After a failover the document stayed missing in all offices.

**Cause.** The replacements of a document were chosen once, at its removal.

**Fix.** A temporary file that the same client creates within 3 s, while the backup exists, is a replacement too, if that client has read the document, the file is named after it, or [the rename is no rotation](failover-leaves-unread-document-renamed.md). Cost: other offices keep the previous version for as long as with the other order.

**Test.** `failover_leaves_document_renamed`, `TestFailoverUndoesARemovalOnlyInASaveOfOneClient`.
