# A discarded deletion is not listed

**Found by.** An independent test of clients and connectors.

**How it shows.** A cut-off office deletes or renames a file that another office changes meanwhile. The hub keeps that file, and `conflicts list --all` shows nothing.

**Cause.** A conflict is the record of a copy, and a discarded deletion makes none.

**Fix.** The filer marks the last deletion of each name that had a file before its group, except owner files and `-shm` files. After the group, the hub looks at the outcome instead of at each path that can discard a deletion:
if the name still has a file, or another office has renamed that away, it lists that version under the deleting user, with the cause `deletion`. A deletion that reaches the copy of its file set is listed by that copy. Older log entries lack the mark, and apply as before.

**A move out of a moved directory** counted as a deletion there, so it acted as a copy. Now only a removal that leaves the file under no name is contested, which also removed the round trip for new subdirectories. The members of a file set are still contested with their set.

**Cost.** The listed version is kept for 90 days. The simulation, the fault test and the audit leave these entries out, because they keep no save.

**Not covered.** A refused `rmdir`, the deletions that the restore of a backup discards, and those of a failed filer that is salvaged without a replay are not listed.

**Test.** `discarded_deletion_is_not_listed`, `move_out_of_moved_directory_acts_as_copy`, and the scenario `discarded_deletion_is_listed`.
`refused_rmdir_is_not_listed`, `deletion_dropped_by_backup_restore_is_not_listed` and `deletion_dropped_by_salvage_is_not_listed` are expected failures.
