# A failover dropped a named stream that was written during an overwrite

**Found by.** An independent, model-run test of [the fix for interrupted overwrites](interrupted-overwrite-removes-streams.md).

**How it showed.** A client overwrote a file, and saved a stream before the file's first byte. After a failover no file or copy had that stream.

**Cause.** The stream was only in the checkpoint of the unsaved bytes, and an empty file had no checkpoint.

**Fix.** An empty file gets a checkpoint if it has such a stream. Another client that overwrites the stream first makes a recovery copy of it.
A stream that the client creates and deletes during the overwrite still returns if the overwrite fails, because that removal looks like Samba's own.

**Test.** `failover_drops_stream_of_emptied_file`, `TestNamedStreamOfAnEmptiedFileIsKept`.
