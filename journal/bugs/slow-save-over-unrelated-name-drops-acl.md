# A slow save over an unrelated name lost the ACL (open)

**Found by.** The developer of [the previous fix](slow-save-over-existing-backup-drops-acl.md).

**How it showed.** A save moved `part.ipt` over `previous.ipt` and created it 6 s later. Everybody could read it.

**Cause.** A rename over a file counted as the end of a save unless the destination looked like a backup.

**Failed attempt.** 5192d013 kept the permissions at nearly every rename over a file, and applied them to any file that the user had written last. Both rules were reverted.
[A reused staging name](staging-name-restricts-next-file.md) and [the rename of an edited file](rename-of-edited-file-excludes-owner.md) make the same calls as these saves, and must not be restricted.

**Test.** `slow_save_over_unrelated_name_drops_acl` is an expected failure.
