# A reader of an empty database deleted its log

**Found by.** An independent, model-run test of SQLite in WAL mode.

**How it showed.** A reader connected to a new database of 0 bytes. Another office committed transactions and exited without a checkpoint. The reader's first query deleted the log, with no conflict copy.

**Cause.** The reader's handle keeps the empty version, and SQLite unlinks the log of an empty database without opening it.

**Fix.** The unlink of a log fails with `ESTALE` if its database exists and the client has a superseded, empty version of it open.

**Cost.** That connection's queries fail until the program connects again.

**Test.** `locks_and_sets/reader_of_empty_database_deletes_log`.
