# An idle writer with `synchronous=NORMAL` keeps other offices from reading

**Found by.** An independent, model-run test of SQLite in WAL mode.

**How it showed.** After one small transaction, each query in another office waited 10 s and failed with "locking protocol".

**Cause.** SQLite then syncs only the log's header before a checkpoint, so the committed log has 32 bytes.

**Fix.** The first write after a saved header is saved like a synchronous one. A read-only connection accepts any longer log, and ignores its incomplete page.

**Cost.** One more replicated save for each new or truncated log.

**Test.** `hangs/normal_synchronous_writer_refuses_query`, `hangs/long_transaction_refuses_database_query`.
