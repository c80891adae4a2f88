# An unreachable holder of an absent name sent SQLite transactions to a copy

**Found by.** `concurrent_offices_lose_no_transaction`, in 3 of 43 runs, once creations took a directory's absent names ahead. Before that it passed 8 of 8.

**How it showed.** A connected office had a database's lease throughout. Its transactions became a `lease-lost` copy, and later queries missed them.

**Cause.** The other office was cut off with the lease on the absent name `wal1.db-shm`. One program waited for that lease. A second one, which had the database open, created the file without a lease, as a temporary.
The first then got the refusal, found an edit session of its user, and concluded that this session had lost its lease. The whole set followed that branch.

**Fix.** A provisional edit session has no lease to lose. If the holder is unreachable, the call joins it as in an outage of its own office. The later grant still branches it if the name has changed. No cost.

**Test.** `TestUnreachableHolderOfAnAbsentNameBranchesNoEditSession`.
