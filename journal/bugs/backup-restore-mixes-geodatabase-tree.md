# The restore of a backup mixed a geodatabase with subdirectories

**Found by.** An independent, model-run test of the operator's tools.

**How it showed.** With an uncommitted save at its top, the top got the newest state and the subdirectories that of the backup. This was a regression from resending edited sets.

**Cause.** Each directory of the document counted as edited by itself.

**Fix.** An edit in one directory counts for all of the document, so the office restores all of them from its cache.

**Test.** `backup_restore_mixes_geodatabase_tree`.

**Open again.** The CI showed that the fix is incomplete. The script fails in 1 of 14 runs at f70ad17, and in 3 of 14 at ca78e8e. The mixture lasts: it showed in 5 of 36 runs that waited another 12 s.
By reading, the edit can commit in its own shard before the subdirectory's shard is scanned, and `findEditedSets` then no longer counts the tree as edited.
No fix has been tried. The tree should count as edited until every restored shard has resent its files. The script is expected to fail.
