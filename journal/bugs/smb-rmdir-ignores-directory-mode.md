# A refused SMB deletion of a directory with an ACL seems to succeed

**Found by.** An independent, model-run test of earlier fixes.

**How it showed.** The parent's mode denied the deletion, and only the close failed.

**Cause.** [The check for files](smb-deletion-with-acl-ignores-directory-mode.md) does not cover directories.

**Fix.** [The ACL decides](../smb-deletions-and-previous-versions.md).

**Failed attempt.** Refusing the listing that precedes the deletion ended the bug. With Samba 4.22 it also refused a client's own listing while it had a handle with the right to delete, so it was removed.

**Test.** `smb_rmdir_ignores_directory_mode`. `smb_right_to_delete_blocks_reading` shows the failure of that attempt.
