# A reader combines an older log with its own office's checkpoint

**Found by.** An independent, model-run test of SQLite in WAL mode.

**How it showed.** Another office changed the log that a reader had open. After a checkpoint in the reader's office, its query returned rows of two versions.

**Cause.** By reading the code: the reader's log and index are superseded, but its database is current. The writer uses another index, which lacks the reader's mark.

**Fix.** Once another office has changed a connection's database, log or index, the filer supersedes the nodes of all three, unless one is open for writing. The reader keeps its version of each, and a local writer gets new nodes.
That also ends the reverse case, an older database with a log that a local writer has restarted.

Returning `ESTALE` for the reader's reads of the database was not kept: the wrong rows returned once another process had read the file, probably from the kernel's cache.

**Cost.** Such a reader sees no later transaction of its own office until it connects again. A connection that had made no query by then fails if its office writes to the log.

**Test.** `locks_and_sets/reader_mixes_older_log_and_local_checkpoint`, `locks_and_sets/reader_mixes_older_database_and_restarted_log`.
`stale_checks/older_connection_misses_local_transaction` shows the cost, and is expected to fail.
