# A refused SMB deletion of a file with an ACL seemed to succeed

**Found by.** An independent, model-run test of clients.

**How it showed.** The directory's mode denied the deletion, and only the close failed.

**Cause.** [The earlier fix](smb-deletion-ignores-directory-mode.md) changed only the descriptor that stands for a mode.

**Fix.** The mount first failed the open for deletion, which did not cover directories. Now [the ACL decides](../smb-deletions-and-previous-versions.md).

**Test.** `acl_decides_smb_deletion`.
