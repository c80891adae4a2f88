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

**An overwrite of a database in use.** A review saw three acknowledged transactions in neither the head nor an intact copy. The load to repeat it: two users commit
in a loop, and `cp` overwrites the database once. The control is a local directory, in which the test stops both programs, copies the database with its journals, and empties it.

| WAL mode | Overwrites | Lost a transaction from before the overwrite | Lost a later one | Corrupt head |
|---|---|---|---|---|
| Local directory | 144 | 0 | 113 | 51 |
| Before | 38 | 1 | 35 | 31 |
| With fixes 1 and 2 | 931 | 2 | 777 | 765 |
| With all three | 840 | 0 | 730 | 724 |

The last two columns are SQLite's own hazard, and a stated limit. The third broke the promise that a copy has its journal. Rollback journals lost nothing earlier in about 300 overwrites.

1. The hub took the journal of the moment at which the overwrite was *saved*. A connection that finds the database empty deletes its log before that, or starts the new database's.
   The filer now notes the journals' versions at the first change, and sends them in `ReplacedVersion.journal_version_ids`.
2. The hub skipped the saver's own changes to the log. That is right if a program replaces both files, but the saver can be the user of the last transactions, or a checkpoint that shares the save.
   A log that a transaction has written is now named too.
3. A new log whose name has a digit counts as a temporary file, and its deletion dropped its uncommitted versions. It no longer drops one that a copy needs.
   I guessed this early and dismissed it, because my scripted database had no digit in its name. A trace of the failing runs showed the right versions in the request, and none at the hub.

Refusing journal changes during an overwrite was the alternative. It would have left an outdated log beside the new database. The test is `overwrite_separates_database_from_log`.

**Left as it was.** A recovery copy has the unacknowledged writes of one file, so that of a database can be in mid-transaction. In a `*.gdb`, each file has its own applied copy.
A version that is replaced inside the copy of a set is listed without its journal.

**Tests.** `databasecopy_test.go`, and `checkFileSet` in the simulation.
