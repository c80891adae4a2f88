# Saves in a working directory that a restored backup lacked had no path

**Found by.** An independent test of the operator's tools.

**How it showed.** A shell stayed in a directory that was made after the backup. After the restore its saves were acknowledged and in no listing, and `fsck` failed.

**Cause.** The filer took the hub's empty path for that of a removed directory, which a save restores. The hub had no record of this one.

**Fix.** Once a backup has been restored, a change in a directory that has no path fails with `ENOENT`.

**Cost.** From then on that also holds for a working directory that another office has removed, as it does on a local disk.

**Test.** `operator_tools/backup_restore_loses_saves_in_working_directory`.
