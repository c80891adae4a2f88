# Taking ownership over SMB bypassed the mode

**Found by.** An independent, model-run test of clients.

**How it showed.** Beneath an ACL with full control, a user took a colleague's file of mode 0600 and read it.

**Cause.** Samba checks only the ACL, and changes the owner as root.

**Fix.** The mount refuses Samba's change of owner unless the mode lets [the requesting user](descriptor-with-owner-is-refused.md) read and write. The excluded user can still change the ACL, which gives no access.

**Test.** `smb_ownership_change_bypasses_mode`.
