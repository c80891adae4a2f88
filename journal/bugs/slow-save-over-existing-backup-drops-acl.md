# A slow save over an existing backup loses the ACL

**Found by.** An independent, model-run test of [the fix for a backup directory](slow-save-with-backup-directory-drops-acl.md).

**How it showed.** A save paused for 6 s, and either moved its restricted document onto `Backup/part.ipt` or reused a colleague's `part.tmp`. Bob could then read the document.

**Cause.** `moveFile` kept the permissions only for a free name or a backup's, and `inheritOnRename` applied them only to the user's own file.

**Fix.** A move onto the same name in another directory keeps them too, unless the client's own new file moves to a directory that is not beneath its present one.
They also apply to a file with a temporary name that the user has written last. Applying them to any file failed `rename_to_deleted_name_excludes_owner`.

**Not covered.** [Other names](slow-save-over-unrelated-name-drops-acl.md).

**Test.** `slow_save_over_existing_backup_drops_acl`.
