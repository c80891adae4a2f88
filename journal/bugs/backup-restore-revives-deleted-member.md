# A backup's restore put a deleted member beside newer ones

**Found by.** An independent, model-run test of the operator's tools.

**How it showed.** A shapefile was rewritten without its `.qix` after the backup, and was being edited during the restore. It got its newer members and the backup's index, and GDAL found no features.

**Cause.** An office resent no deletion except a journal's, because it might be one half of a rename.

**Fix.** Deletions are resent with the other members, also after a rebuild, and the hub keeps each deleted file as a visible copy. A listing omits deleted names, so the office also sends the names that it has, and the hub deletes the set's other, older files.

Open: a deleted subdirectory of a `*.gdb` returns with its files. Its removal would be a transaction across shards, which a restored hub refuses during the wait. No fix has been tried.

**Test.** `backup_restore_revives_deleted_member`, `backup_restore_revives_unlisted_member`. `backup_restore_revives_deleted_subdirectory` is expected to fail.
