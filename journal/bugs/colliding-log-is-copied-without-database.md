# A colliding log becomes a copy without its database

**Found by.** An independent, model-run test of SQLite in WAL mode.

**How it showed.** A reader created the log, and its office was cut off before it published it. A writer elsewhere committed 20 transactions and exited without a checkpoint. The database had none of them, and the copy of the log had no database.

**Cause.** The writer creates its log without a lease. The reader's open handle keeps the name, so the log is rejected as a collision. The unchanged database is not copied with it.

**Fix.** A log with bytes that is sent without a fence gives its file set a branch, so the hub copies the database with it. Its collision with an empty log had counted as harmless.

Refusing to create a writer's log while an unreachable office holds the name was not kept. It failed queries on read-write connections, and the bug still showed when the writer's office was cut off.

**Cost.** The transactions are in the visible copy, not in the original.

**Test.** `locks_and_sets/colliding_log_is_copied_without_database`.
