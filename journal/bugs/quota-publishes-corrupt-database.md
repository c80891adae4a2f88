# A quota made a corrupt database the current version

**Found by.** An independent test of [a fix for journals in memory](quota-discards-unsynced-transactions.md), which had caused it.

**How it showed.** A quota refused a transaction that had outgrown SQLite's page cache. After one more `UPDATE`, every office had a database that failed `integrity_check`, and no copy.
That took `journal_mode = OFF`, or `MEMORY` with SQLite 3.40, which did not roll such a transaction back either.

**Cause.** Any next change of the connection counted as its rollback.

**First attempt.** SQLite rolls back before it requests another lock, so aa6a4e4f kept the failure if a lock preceded that change.
With `locking_mode = EXCLUSIVE` no further lock shows the next transaction, and the corrupt database still became current. The wrong guess was that the order of calls proves a rollback.

**Fix.** Both changes are undone, which reopens the [earlier bug](quota-discards-unsynced-transactions.md). That one keeps the last save current and the later bytes in a listed copy.

**Check.** 16 runs with SQLite 3.40.1 combined `journal_mode` `OFF` and `MEMORY`, both locking modes, `synchronous` `FULL` and `OFF`, and a refused transaction above and below the size of the page cache.
Three more transactions followed the refusal. The current version passed `integrity_check` in all 16; in 10 of them the listed copy did not.

**Test.** `quota_publishes_corrupt_database`, `quota_corrupts_exclusive_database`, `TestLaterWriteDoesNotPublishARefusedSave`.
