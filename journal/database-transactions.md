# A transaction is proof

**Problem.** The audit counted 22,033 conflicts beside about 6,000 SQLite transactions. Each listed copy keeps a version for 90 days, stops later saves from superseding it in the log, and hides the real conflicts in the list.

**Cause.** [Proof](provenance.md) asks whether a client has read what it overwrites. SQLite does not: it writes free pages, checkpoints and the start of a reused log without reading them, reads 100 bytes of a header
whose page it then writes, changes its index through a mapping, and deletes a log that other processes have written. Each new process whose user had known an earlier version was therefore unproven.

**Rule.** Since [a byte-range lock needs the lease](range-locks.md), SQLite's own protocol holds across offices: under each lock a connection checks what the others have changed.
A change derives from the head if its client has locked the database and either changes a journal, has its log open, or has written its rollback journal. An SMB client with a cache sends no locks, so its first read counts as one.
A transaction counts as a patch whatever its size, so it gives its process no proof for a later overwrite.

The former rules still judge these:

| Case | Why |
|---|---|
| The client has an older version open, or was editing when the lease was lost | Its locks did not exclude the other office. |
| The client has emptied the database | No transaction does. `cp` does. |
| The first save after a change of the open file outside a transaction | A copied database can have the same change counter, and SQLite then keeps its cached pages. |
| The recovery of a rollback journal that the version was not written with; a log that is older than its database, or whose database is empty | The journal may belong to another version. |
| `journal_mode=off` or `memory`, and programs without locks | A record that is written back under a lock may come from an earlier read. |

**Options.** Names alone, as in the rule for shared databases, would make a guess into proof. A mark in the inode for "written by a transaction" would catch no more than the flag on the open file, because another office's change fails the next lock.

That missed a program that exits in mid-transaction. The next connection's rollback was judged by the former rules, so it made a visible copy of the half-written database, and in `delete` mode
without its journal: 8 torn copies in 453 transactions of a load in which every eighth exits. Both inodes now name the journal of the transaction that wrote them, and a rollback is a transaction if they agree
(`recovered_transaction_makes_torn_copy`).

**Results.** The audit's database load, three offices:

| | Transactions | Listed copies |
|---|---|---|
| Before, 40 s without faults | 621 | 173 |
| Before, two runs of 3 minutes with cuts, kills and pauses | 1,880 and 1,690 | 894 and 809 |
| Counting only write handles, 5 minutes with faults, twice | 2,813 and 3,028 | 34 and 30, nearly all of `-shm` and `-wal` |
| Also read-only connections, and any handle that has locked the index; with faults | 2,832 | 2, of a log on a branch |

`concurrent_offices_lose_no_transaction` accepted listed copies, and now accepts none. `transaction_test.go` has a case for most rows above.
