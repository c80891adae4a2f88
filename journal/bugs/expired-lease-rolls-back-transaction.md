# Another office rolled back an acknowledged SQLite transaction

**Found by.** The [audit](../audit.md#tracing-the-findings-of-a0ccebdc): 2 of 2,097 transactions were in no database and no copy, both in an office without a standby.

**Cause.** In the journal mode `delete`, the journal's deletion commits a transaction. Without a standby each step takes half a second, so the hub had the database and its
journal before that deletion was logged. The link then failed, and after the term another office's SQLite rolled the transaction back. The hub later rejected the deletion, and made no copy, because the group had no save.

**Fix.** From revision 4 on, the rejected deletion of a rollback journal with bytes counts as a save of its database, so the office's state of the set becomes a copy.

**Not chosen.** The filer could hold back a database while its journal exists. That wait needs a timeout, so it would only make the loss rarer.

**Cost.** A transaction that its own office rolled back makes a needless copy in the same situation.

**Test.** `durability/expired_lease_rolls_back_transaction`, and `hotjournal_test.go`.
