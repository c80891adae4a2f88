# A reader opened the log before its database's commit

**Found by.** An independent, model-run test of SQLite in WAL mode.

**How it showed.** A reader connected just after another office's short connection. After a write in its own office, its query returned rows of two versions.

**Cause.** The reader created the log while the other office's checkpoint was uncommitted. The [check of a log's reads](reader-mixes-database-and-newer-log.md) examined the database only at that open.

**Fix.** If a log was empty at its open, each read of its bytes checks again whether the client's database is superseded.

**Cost.** Such a query fails with "disk I/O error" until the program connects again.

**Test.** `locks_and_sets/reader_opens_log_before_database_commit`.
