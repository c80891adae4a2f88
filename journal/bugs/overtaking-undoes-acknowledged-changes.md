# A takeover undid changes that had overtaken a recovery copy

**Found by.** An independent test of the fix in 15fc17db. No release has the bug.

**How it showed.** The standby was down, an SMB client disconnected in mid-save, and the primary died while it uploaded the recovery copy. The takeover undid acknowledged renames and deletions,
and turned acknowledged saves into conflict copies. If the primary's disk was lost, answered writes that the hub had stored were in no file.

**Cause.** Later batches overtook the recovery copy. That left the hub's set neither drained nor a delta, and deleted the checkpoint that the copy replaces.

**Fix.** [The overtaking](../overtaken-batches.md) is undone.

**Cost.** Saves [wait for that upload](record-without-bytes-blocks-all-saves.md), as in 0.6.0.

**Test.** `durability/disconnect_deletes_checkpoint_at_hub`, `TestDeletionDoesNotOvertakeARecordThatAwaitsItsUpload`.
