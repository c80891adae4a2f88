# A quota made a corrupt database the current version

**Found by.** An independent test of [the fix for journals in memory](quota-discards-unsynced-transactions.md), which had caused it.

**How it showed.** A quota refused a transaction that had outgrown SQLite's page cache. After one more `UPDATE`, every office had a database that failed `integrity_check`, and no copy.
That took `journal_mode = OFF`, or `MEMORY` with SQLite 3.40, which did not roll such a transaction back either.

**Cause.** Any next change of the connection counted as its rollback.

**Fix.** SQLite rolls back before it requests another lock. If the refused transaction has changed the file, a change after a later lock no longer ends the failure.
The file then returns to its last `fsync`, and the later bytes are in a listed copy.

**Open.** With `locking_mode = EXCLUSIVE` no further lock shows the next transaction.

**Test.** `quota_publishes_corrupt_database`, `TestTransactionAfterAMissingRollbackDoesNotEndTheRefusal`. `quota_corrupts_exclusive_database` is an expected failure.
