# A denied restore publishes half a save

**Found by.** An independent test of `52a3f2d6`, which caused it.

**How it showed.** A shapefile waited for the [repetition of a failed save](failed-save-leaves-mixed-set.md). A user who could only read it asked for its restore, and got "permission denied".
The other office then read two new members beside an old one.

**Cause.** `waitForCommits` in `internal/admin/filer/restore/relatives.go` ends that wait before the restore checks the caller's permissions.

**Open.** The check for write access should come first. That has not been tried, and would not cover a restore that is refused because a member is in use.

**Test.** `denied_restore_publishes_half_save`.
