# A backup's restore put a deleted member beside newer ones

**Found by.** An independent, model-run test of the operator's tools.

**How it showed.** A shapefile was rewritten without its `.qix` after the backup, and was being edited during the restore. It got its newer members and the backup's index, and GDAL found no features.

**Cause.** An office resent no deletion except a journal's, because it might be one half of a rename.

**Fix.** Deletions are resent with the other members, also after a rebuild, and the hub keeps each deleted file as a visible copy. A listing omits deleted names, so the office also sends the names that it has, and the hub deletes the set's other, older files.

A deleted subdirectory of a `*.gdb` returned too, and a renamed one kept its former name. Its removal would be a transaction across shards, which a restored hub refuses during the wait.
So the office sends the subdirectories of each directory of the document, and the hub changes only names in that parent: a renamed one gets its new name, and any other a conflict name.
That includes one that has moved to another parent.

**Test.** `backup_restore_revives_deleted_member`, `backup_restore_revives_unlisted_member`, `backup_restore_revives_deleted_subdirectory`, `TestBackupRestoreRepeatsTheChangesOfSubdirectories`.
