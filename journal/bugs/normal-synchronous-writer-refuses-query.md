# An idle writer with `synchronous=NORMAL` keeps other offices from reading

**Found by.** An independent, model-run test of SQLite in WAL mode.

**How it showed.** After one small transaction, each query in another office waited 10 s and failed with "locking protocol".

**Cause.** SQLite then syncs only the log's header before a checkpoint, so the committed log has 32 bytes.

**Still open.** A recall [does not publish that version](busy-writer-refuses-database-query.md), but the ordinary commit of the `fsync` does. Nothing else has been tried.

**Test.** `hangs/normal_synchronous_writer_refuses_query` is expected to fail.
