# An open file was labeled current after the restore of a backup had removed its version

**Found by.** A review of [unreliable tests](../unreliable-tests.md), which read labels in a loop during a restore.

**How it showed.** `user.leasefs.stale` of 16 open files went from `true` to `false` for 0.15 to 0.2 s, although they had versions that the restored hub lacked.

**Cause.** A reset empties the catalog, which counts as fresh at once. An open file is found to be superseded only when the entry of its name has been loaded again.

**Fix.** A fresh catalog vouches only for a name that the office knows.

**Cost.** One lookup in memory for each label.

**Test.** `stale_checks/backup_restore_leaves_open_file_labeled_current`.
