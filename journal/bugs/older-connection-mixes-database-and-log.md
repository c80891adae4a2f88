# The older of two connections combines its database with a later log

**Found by.** An independent, model-run test of SQLite in WAL mode.

**How it showed.** A process opened a second connection after another office's checkpoint. Its first then returned rows of two versions.

**Cause.** The [check of a log's reads](reader-mixes-database-and-newer-log.md) uses the client's newest database handle. An open of the log does not identify its connection.

**Still open.** A check of all the client's handles made the script pass. It also failed the queries of the new connection, which are correct today, so one idle handle would keep a process from connecting again. It was not kept.

**Test.** `locks_and_sets/older_connection_mixes_database_and_log` is expected to fail.
