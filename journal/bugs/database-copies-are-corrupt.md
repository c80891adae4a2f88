# Conflict copies of a database were corrupt

**Found by.** The [audit's long run](../audit.md#the-long-runs) at 50109993: five copies of one database with a rollback journal failed `integrity_check`. At a0ccebdc three copies of two databases in WAL mode failed too.
The databases were intact, and no transaction was missing.

**Cause.** The hub named the copy of each file by itself, from its user, its minute and an ordinal or a version number. Equal names were chance, and SQLite applies any journal that has its database's name.

| Copies | How they met |
|---|---|
| Applied | One group had about 14 transactions of two users. The hub kept each edit session's journal, also those that the group deleted, and then each one's database. |
| Listed | Version 9 of a database and version 9 of its log, by one user in one minute. The audit's database load showed that without any fault: 4 corrupt copies in 40 s. Its checker had exempted listed copies. |

The first search had looked only at visible copies after a contested outage. Those were always one set.

**Fix.** Two names share a suffix only if the hub has written them together.

- A rejected group that takes effect gets one applied copy of each file set: its heads after the group. Later groups of those edit sessions update it, unless they delete a document or replace one without proof.
- The visible or listed copy of a replaced database gets the journal of that version. Before, it lacked the transactions in its log.
- Any other copy of a journal ends in `_wal` or `_journal`. Reserving a stem for each copy was the alternative, but listed copies have no heads, so each would have needed a further key that outlives it.

**Wrong attempts.** The simulation's check of sets now covers hidden copies. It rejected three versions of the search for a replaced database's journal, in 11, 1 and 1 of 5,000 seeds:

1. It left out all changes by the saver's user in the group, also a deletion that preceded the replaced version.
2. It took a deletion in the replaced version's own commit for a later one, because an announcement raises its position.
3. It gave the present journal to a version that other offices had since replaced.

**A later find.** The hub can copy only a journal that it gets. If a connection committed again after the replacement, that save superseded the journal's last one in the filer's log,
and the copy lacked an acknowledged transaction. A verdict that copies a database now keeps those records (`copy_of_replaced_database_lacks_transaction`).

**Left as it was.** A recovery copy has the unacknowledged writes of one file, so that of a database can be in mid-transaction. In a `*.gdb`, each file has its own applied copy.
A version that is replaced inside the copy of a set is listed without its journal.

**Tests.** `databasecopy_test.go`, and `checkFileSet` in the simulation.
