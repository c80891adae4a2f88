# A quota discards the transactions of a database that never syncs

**Found by.** An independent test of [the handling of refusals](../refusals.md).

**How it showed.** SQLite with `journal_mode = MEMORY` and `synchronous = OFF` met a quota. Later commits succeeded, and the close returned the database to its last `fsync`, with 0 of 4 rows. With `fsync`, a connection that was refused before the file had grown could not commit again.

**Cause.** Without a journal file the refusal fails the save. Only a truncation to the saved size and an `fsync` end that, and these rollbacks lack one or both.

**Where the transactions are.** In a listed copy. In the three runs in which SQLite had rolled back from memory, it passed `integrity_check` and had the last commit.
The `close` fails, but SQLite does not tell its caller.

**Fix.** Open. Taking the connection's next change for its rollback [made a corrupt database current](quota-publishes-corrupt-database.md), and was undone.

**Test.** `quota_discards_unsynced_transactions` and `quota_stops_database_without_journal`, both expected failures.
