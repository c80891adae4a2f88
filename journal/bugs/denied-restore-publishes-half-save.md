# A denied restore publishes half a save

**Found by.** An independent test of `52a3f2d6`, which caused it.

**How it showed.** A shapefile waited for the [repetition of a failed save](failed-save-leaves-mixed-set.md). A user who could only read it asked for its restore, and got "permission denied".
The other office then read two new members beside an old one.

**Cause.** `waitForCommits` in `internal/admin/filer/restore/relatives.go` ended that wait before the restore checked the caller's permissions.

**Fix.** The caller must be allowed to write or create the named file before the wait ends. By reading, a restore that is then refused because another member is in use or not writable still ends it; that has no script.

**Test.** `denied_restore_publishes_half_save`.
