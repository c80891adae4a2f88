# A quota discards the transactions of a database that never syncs

**Found by.** An independent test of [the handling of refusals](../refusals.md).

**How it showed.** SQLite with `journal_mode = MEMORY` and `synchronous = OFF` met a quota. Later commits succeeded, and the close returned the database to its last `fsync`, with 0 of 4 rows. Release 0.6.0 does the same.

**Cause.** Without a journal file the refusal fails the save. Only a truncation to the saved size and an `fsync` end that, and this rollback has neither.

**Fix.** Open. Taking any truncation or the next lock for a rollback would publish half of other programs' saves.

**Test.** `quota_discards_unsynced_transactions`, an expected failure.
