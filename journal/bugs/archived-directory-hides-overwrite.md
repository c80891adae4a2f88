# A save replaced another office's drawing at the former path of an archived directory

**Found by.** An independent test of recorded histories, in its matrix of file sets.

**How it showed.** She had `job/plan.dwg` open through an outage beyond the term. Another office renamed `job`, made it again, and saved a `plan.dwg` there.
Her next save by rename replaced that drawing. It was only a listed copy, and `conflicts list` said "No conflicts".
If she kept one member of a file set open, that member was saved in the moved directory and the others in the new one, so both sets were mixed.

**Cause.** A directory's move revokes no lease beneath it, so her edit never counted as lost. The guard for a moved document needed it to be open at the rename, and most programs close it first.
Both users then looked like plotters.

**Fix.** An edit session that is older than the reopening of its lease session records a lost edit under its former path, unless that path still leads to its directory in a catalog that has caught up.
It does so when a handle is closed, and when its user begins another edit at that path. A client that has a member of a set open in the moved directory cannot change the set at the former path,
and [the move contests](../moved-directories.md) the set that it has open.

**Cost.** One walk of the cached path at the close of a handle that has outlasted a reconnection. A close within about a second of a reconnection counts as a lost edit, so a colleague's next version can become a needless visible copy.

**Test.** `overwrites/archived_directory_hides_overwrite`, `overwrites/archived_directory_hides_edited_copy`, and the scenario `moved_directory_ends_edit`.
