# Conflict copies of a database were corrupt (open)

**Found by.** The [audit's long run](../audit.md#the-long-runs) at 50109993: five copies of one database with a rollback journal failed `integrity_check`. The database was intact, and no transaction was missing. At a0ccebdc three copies of two databases in WAL mode failed too, and their logs' copies had other numbers and users.

**What the hub's log shows.** After the kill of both filers and a cut, one group held about 14 transactions of two users, each from its own process. Its lease had expired and nobody contested it,
so the hub applied it and kept each save as a copy: first 14 of `delete4.db-journal`, then those of `delete4.db`. Each name was numbered by itself, such as `(conflict, office2, 2001, 2027-01-10 0233, 6)`.

**Probable cause.** SQLite takes the journal's copy with the same suffix for a hot journal, and rolls it back, although it may belong to another transaction. `applyUncontestedName` copies journals that the same group deletes.

**Tried.** Twelve transactions of two users in an outage beyond the term, with the lease taken by another office, also with a colleague's save, an open handle or a restart. Every copy was intact, so there is no script yet.
The audit's processes also overlapped, and read each other's journals.
