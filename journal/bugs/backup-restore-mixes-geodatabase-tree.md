# The restore of a backup mixed a geodatabase with subdirectories

**Found by.** An independent, model-run test of the operator's tools.

**How it showed.** With an uncommitted save at its top, the top got the newest state and the subdirectories that of the backup. This was a regression from resending edited sets.

**Cause.** Each directory of the document counted as edited by itself. After a first fix the script still failed in about 1 of 8 runs: the edit could commit in its own shard
before the subdirectory's shard was scanned, and the tree then no longer counted as edited.

**Fix.** An edit in one directory counts for all of the document, so the office restores all of them from its cache. The document counts as edited, and keeps the
path limits of its edit, until a renewal of every shard has shown that it has resynchronized or was not restored. That list is in memory: a filer that restarts after the commit,
and before the last shard's scan, does not have it.

**Test.** `backup_restore_mixes_geodatabase_tree`, and `TestBackupRestoreResendsASubdirectoryAfterTheEditHasCommitted`, which delays one shard.
