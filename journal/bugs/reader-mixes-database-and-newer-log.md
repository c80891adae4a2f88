# A query combined a database with the log of a later version

**Found by.** A model-run load test of SQLite in two offices.

**How it showed.** Without a fault, 17 queries returned a sum that no transaction had written.

**Cause.** A reader that lacks the lease opens the database read-only, and keeps that version. It opens the log at its first query. By then another office had made a checkpoint, and the log continued the next version.

**Fix.** If a client opens a log after another office has replaced the database that it has open, reads of that log's bytes fail with `ESTALE`. An empty log still works.
Likewise a client with a superseded log cannot create or share a writable `-shm`, which writers in its office would take for the index of their own log. That case was found by reasoning.

**Cost.** Such a query fails with "disk I/O error" or "unable to open database file" until the program connects again. That affected 5 of about 140 short connections in the load test.
[Several connections of one process](older-connection-mixes-database-and-log.md) need a further rule.

**Test.** `locks_and_sets/reader_mixes_database_and_newer_log`, `TestReaderOfARemovedLogCannotCreateItsIndex`.
