# A quota left a database unreadable

**Found by.** An independent design review.

**How it showed.** After one `INSERT` had met a quota, no connection could read the SQLite database until the first one closed, even without the quota.

**Cause.** The refused write failed the shared working copy. The `fsync` of each rollback then failed too, so the journal stayed hot.

**Fix.** A failed write of a database with a journal [fails only that write](../refusals.md). Another program can end a refusal by a truncation to the saved size and an `fsync`. It costs nothing.

**Test.** `quota_leaves_database_unreadable`, `TestQuotaFailsOnlyTheWriteOfADatabaseWithAJournal`, `TestRollbackEndsTheRefusalOfAQuota`.
