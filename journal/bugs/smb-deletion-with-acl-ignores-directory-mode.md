# A refused SMB deletion of a file with an ACL seemed to succeed

**Found by.** An independent, model-run test of clients.

**How it showed.** The directory's mode denied the deletion, and only the close failed.

**Cause.** [The earlier fix](smb-deletion-ignores-directory-mode.md) changed only the descriptor that stands for a mode.

**Fix.** The mount fails the open for deletion. For a directory with an ACL, the refusal still comes at the close.

**Test.** `smb_deletion_with_acl_ignores_directory_mode`.
