# Locks belong to names

## Problem

Every application in the workload study except MicroStation and Revit saves by writing another file and
renaming it. A system-call trace of LibreOffice shows that the document has no open descriptor during the
rename, and a new inode afterwards. A lock on the inode would protect the old file while a second office
replaced the name.

## Options

| Option | Verdict |
|---|---|
| Lock the inode, and check rename separately | Rejected on paper. The rename needs a lock on the destination name anyway, and history would split at each save. |
| Lock the name; hold it while a handle is open | Fails the LibreOffice trace: there is no handle for 1.1 s in mid-save. |
| Lock the name; an edit session spans handles, open temporary files and a short linger | Chosen. |

These were compared by reasoning against the application traces, not by building each.

## Details that took thought

- **Two delays, not one.** A session lingers for 1 s so that a cut-off user's save can close and reopen the
  document. If a recall waited for the same delay, every hand-off straight after a close would cost a second.
  A recall therefore ends a session without handles after 100 ms of quiet. Neither delay carries safety: a save
  that arrives after its session has ended acquires the lease again, and the seen-version record keeps the head
  that it replaces.
- **The log stores states, not operations.** A rename is a deletion and a put. Coalescing is then one rule (a
  put supersedes the same session's earlier records for that name), and the hub needs no rename logic for files.
  AutoCAD's four steps become two puts, and Excel's become one (`internal/edge/oplog/testdata/groups`).
- **A mkdir is a group by itself.** The first design merged it like any other record. `mv x y; mkdir x; mv y x/f`
  then made one group that waited for its own directory to be committed.
- **A deletion never supersedes a save,** except for temporary and owner files. If the fence turns out to be stale,
  the deletion is discarded and the save must still exist to become a conflict copy.
- **Session IDs change at a failover.** The hub skips a mutation whose sequence number is not above the last one
  of its session. Had both machines of a split pair continued one ID, a salvaged save from one could have made an
  acknowledged save from the other look like a duplicate. The price is a second conflict copy if a filer fails
  while a session is on its branch.
- **Companions need no lease to be used.** The first sketch had no leases on them at all. Then an office that
  had once copied a tree with `.bak` files would have held those names for ever, and every other office's backups
  would have gone to history only. Now the committer acquires a missing companion lease in the background.
- **An applied conflict copy keeps the grant's fence when the same office still holds the grant.** Replacing the
  fence would fail that office's later commits. An unbroken grant already proves that nobody else had the name.
