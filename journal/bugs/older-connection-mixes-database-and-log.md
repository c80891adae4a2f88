# The older of two connections combines its database with a later log

**Found by.** An independent, model-run test of SQLite in WAL mode.

**How it showed.** A process opened a second connection after another office's checkpoint. Its first then returned rows of two versions.

**Cause.** The [check of a log's reads](reader-mixes-database-and-newer-log.md) uses the client's newest database handle. An open of the log does not identify its connection.

**Fix.** SQLite takes a shared lock on the database just before it opens the log, which identifies the handle. If its process has that lock already, the candidates are the handles without an open log, and a superseded one counts.

A check of all the client's handles was not kept: one idle handle kept a process from connecting again.

**Cost.** With one connection that has queried and an outdated one that has not, a process's further connections fail too, until it has closed all. In a load test with pools of three connections, 3 to 13% of their queries failed, against 3% before.

**Test.** `locks_and_sets/older_connection_mixes_database_and_log`, `hangs/idle_connection_refuses_newer_connection`.
