# A disconnect between the renames of a save left the document missing

**Found by.** An independent, model-run test of the SMB connector, as a suspicion.

**How it showed.** The document was missing in all offices, although a failover at that step is undone.

**Cause.** A disconnect interrupted a save only if it discarded writes.

**Fix.** The cleanup of a handle on the document or on its replacement interrupts the save, so the document is put back within 30 s. A client that has neither
open for writing is not noticed. The fix was tested only in simulated time.

**Test.** `TestDisconnectBetweenTwoRenamesPutsTheDocumentBack`.
