# A program cannot replace a database that it failed to open

**Problem.** `ogr2ogr -append` takes a GeoPackage that it cannot open for absent, deletes it, creates a new one and exits with 0. A pilot reached that after a failover,
and without any fault when another office committed during SQLite's wait for a lock. One file server gives neither error.

**Rule.** First remove the error: after a failover, a local connection gets write access to a database with a journal. Where an open, a read or a lock must still fail,
that client cannot delete, shrink or rename over the file until it has read it (`records/unreaddatabase.go`).

## Options, compared by reasoning

| Option | Outcome |
|---|---|
| Let a superseded descriptor follow the new version at its lock | It removes one error, but the other readers of the node share its pages and would change version in mid-read. Outages would still give errors. |
| Restrict after any file's refused write-open | An editor that has fallen back to reading could never overwrite the file, and a copy could not be retried. So the file must show that it is a database: a journal, or a last save by a transaction. |
| A lock request makes any file a database | Built first, and removed. A program that tried a lock on its settings could [never save them again](bugs/failed-lock-refuses-later-saves.md). |
| Any read ends the restriction | GDAL reads the header to identify what it deletes. So it takes a granted lock, or a read of the whole file. |
| No time limit over SMB | The filer cannot tell a computer's programs apart, so the user could not delete the file in Explorer. The limit is 30 s after the last error. A read does not end it, since clients read ahead. |
| No guard at all on a database after a failover | An SMB client reopens its file unnoticed, and would commit the second half of a transaction. |

## Costs

- A process that has failed to lock a database gets `EACCES` from its deletion until it has locked or read it. Its read-only opens of that file bypass the page cache.
- A database that was last written by a copy, or without a journal file, has no protection until it has a journal.
- The restrictions are in memory, at most 16,384, and end with a failover.

## Real programs

After a failover with unsaved writes, the second attempt of Vim, `rsync --inplace`, and `ogr2ogr` and `sqlite3` on copied databases without a journal succeeded, and the first attempt of git and LibreOffice Calc.
At a quota, GDAL, Vim, rsync and SQLite in three journal modes reported the error, and succeeded after its removal. None of them lost its file.

`smbclient reput` 4.17 seemed to resume, and to fail only at its close. It writes the rest of the source at offset 0, also on stock Samba, so the filer sees a rewrite.
