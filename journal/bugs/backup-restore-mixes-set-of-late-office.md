# After a backup's restore, a late office's saves met older members

**Found by.** An independent, model-run test of the operator's tools.

**How it showed.** An office was cut off until the restored hub's wait had ended. Its uncommitted SQLite log became the head beside the backup's database, so an acknowledged transaction was lost. The copy of a shapefile had its `.dbf` and the backup's `.shp`.

**Cause.** A late office resent no members. The hub took any head by the same office for the state that the office had, although a backup's head can be older.

**Fix.** A late office resends the members of its edited sets too, also after a rebuild. Others may have used the restored heads by then, so the hub only adds these versions to the history, where the set's copy finds them. They do not count as their author's commit.
A head of the same office that precedes the branch and differs from it now contests the set. That rule first missed the subdirectories of a `*.gdb`, because a shard without a mutation did not know the group's revision. The tree now carries it.

Cost: the members are uploaded again, and the work becomes a conflict copy even if no other office has touched the set.

**Test.** `backup_restore_applies_journal_of_late_office`, `backup_restore_mixes_set_of_late_office`, `backup_restore_mixes_trees_of_late_office`.
