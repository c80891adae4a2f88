# The restore of a backup split the copy of an open, rejected geodatabase

**Found by.** An independent, model-run test of the fixes of restores.

**How it showed.** Alice kept a rejected `*.gdb` open through the restore of an earlier backup, and saved again. Two copies appeared. Both lacked a member that she had saved, and had a subdirectory twice.

**Cause.** Her earlier saves were only in the lost copy, and an office resends no conflict copy. The offices did link the copy's directories again, and her next save linked the same directories a second time.

**Fix.** The office adds those saves to the history of their names, from which the new copy takes them. After the restore of a backup the hub does not link a copy's directory that has a link.

The original had [a bug of its own](backup-restore-omits-foreign-subdirectory.md).

**Test.** `backup_restore_splits_rejected_document`.
