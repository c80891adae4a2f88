# A WAL database was unreadable beside a busy writer in another office

**Found by.** A model-run load test of SQLite in two offices.

**How it showed.** Each query waited 6 s, and failed with "attempt to write a readonly database".

**Cause.** The reader waits 6 s for the writer's log and index. A file set that is saved without a pause commits only after 30 s.

**Fix.** An office that refuses the recall of a log or index which it has used for 3 s commits both at once. Without those 3 s, more readers opened the log of a short connection just before its removal, and failed.

**Cost.** A checkpoint during the wait [fails that connection](reader-mixes-database-and-newer-log.md). The next one does not wait.

A log that has only its header [is a separate case](normal-synchronous-writer-refuses-query.md).

**Test.** `hangs/busy_writer_refuses_database_query`.
