# An uncommitted `rmdir` removed a directory of a restored backup

**Found by.** An independent test of the operator's tools.

**How it showed.** After the restore of a backup, its tree lacked an empty directory that an office had removed while the hub was down.

**Cause.** The filer repeats a removal with a stale fence as a salvaged one, and the hub accepted that from any epoch.

**Fix.** The leader refuses a removal whose fence precedes the restore. That covers replays and earlier filers too.

**Cost.** None.

**Test.** `operator_tools/backup_restore_applies_uncommitted_rmdir`.
