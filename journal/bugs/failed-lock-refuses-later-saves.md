# A failed lock refused later saves

**Found by.** An independent test of [the handling of refusals](../refusals.md).

**How it showed.** A process got `EAGAIN` from a lock on a text file, and then `EACCES` from every save of it. Release 0.6.0 had no such restriction.

**Cause.** A lock request marked any file as a database, and the page cache hid the read that would have ended that.

**Fix.** A failed lock counts only where a failed open does: the file has a journal, or a transaction has saved it. [The cost](../unread-databases.md#costs) is that a copied database has no protection.

**Test.** `failed_lock_refuses_later_saves`.
