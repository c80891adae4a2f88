# A WAL database was unreadable beside a busy writer in another office

**Found by.** A model-run load test of SQLite in two offices.

**How it showed.** Each query waited 6 s, and failed with "attempt to write a readonly database".

**Cause.** The reader waits 6 s for the writer's log and index. A file set that is saved without a pause commits only after 30 s.

**Fix.** An office that refuses the recall of a log or index which it has used for 3 s commits both at once. Without those 3 s, more readers opened the log of a short connection just before its removal, and failed.

**Cost.** A checkpoint during the wait [fails that connection](reader-mixes-database-and-newer-log.md). The next one does not wait.

**Still open.** During a large or slow first transaction, the committed log has only its header. A read-only SQLite connection retries on such a log for 10 s, and fails with "locking protocol".
A recall does not publish that version, but the ordinary commit of the header's `fsync` does.

**Test.** `hangs/busy_writer_refuses_database_query`; `hangs/long_transaction_refuses_database_query` is expected to fail.
