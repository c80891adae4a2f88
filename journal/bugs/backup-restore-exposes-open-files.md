# A backup's restore exposed open files of a private directory

**Found by.** An independent, model-run test of the operator's tools.

**How it showed.** A directory was made private after the backup. Other users could then read an open file after its next save, the members in a newer subdirectory, and an open set after a restart of the primary.

**Cause.** The next save took its limits from the restored directories. The hub took a directory that had no link yet for one that admits only root, and so for enforcing the limits. After a takeover the directories had no nodes, from which the limits came.

**Fix.** When a filer learns of a restore, each edit session stores the limits of its path, from the nodes or the catalog. They apply to its set's members and its later saves, until it ends or its user sets the permissions. An unlinked directory enforces nothing.
The office itself still showed its branch of an open set unrestricted, so it checks those limits at each open.
A second test found that a save then lost its mode after its owner had opened the directory. The hub now omits the limits that the restored directories had.
It also found that the check at an open ignored supplementary groups, and ended with a takeover. The filer now reads the groups, and stores the restore's position.

Cost: if the catalog lacks a directory of the path, only the editor is admitted.

**Test.** `backup_restore_open_file_loses_restriction`, `backup_restore_exposes_members_in_new_directory`, `backup_restore_after_failover_exposes_open_set`, `backup_restore_exposes_branch_of_late_office`, `backup_restore_restricts_file_in_opened_directory`,
`backup_restore_refuses_open_set_to_group_member`, `failover_after_backup_restore_exposes_open_set`.
