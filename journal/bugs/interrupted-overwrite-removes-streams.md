# An interrupted overwrite left the previous save without its named streams

**Found by.** An independent, model-run test of the clients.

**How it showed.** A client disconnected after `FILE_OVERWRITE_IF` and half a save. The file had its old bytes and no streams.

**Cause.** Samba removes the streams after it has emptied the file. Since [an earlier fix](attribute-change-lost-with-unsaved-writes.md), that removal also changed the last saved version.

**Fix.** When the client that has emptied a file removes a stream, that removal and the stream's later values belong to the unsaved bytes. They become the head or the recovery copy with them.

**Test.** `interrupted_overwrite_removes_streams`, `TestInterruptedOverwriteKeepsTheSavedNamedStreams`.
