# A quota discarded the transactions of a database that never syncs

**Found by.** An independent test of [the handling of refusals](../refusals.md).

**How it showed.** SQLite with `journal_mode = MEMORY` and `synchronous = OFF` met a quota. Later commits succeeded, and the close returned the database to its last `fsync`, with 0 of 4 rows. With `fsync`, a connection that was refused before the file had grown could not commit again.

**Cause.** Without a journal file the refusal fails the save. Only a truncation to the saved size and an `fsync` ended that, and these rollbacks lack one or both.

**Fix.** A handle that has locked a file with SQLite's header ends its own refusal with its next change. A refusal costs one read of 16 bytes.

**Test.** `quota_discards_unsynced_transactions`, `quota_stops_database_without_journal`, `TestRollbackFromMemoryEndsTheRefusalOfAQuota`.
