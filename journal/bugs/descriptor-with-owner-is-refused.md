# Group members and administrators could not take ownership

**Found by.** An independent, model-run test of earlier fixes.

**How it showed.** A user with full control got `INVALID_OWNER` for a file of mode 0664 in that user's group. The domain's administrator was refused too.

**Cause.** [The check of the mode](smb-ownership-change-bypasses-mode.md) ignored groups, which Samba's request does not show.

**Fix.** The mount looks up the groups of the requesting user, and exempts the owner and Domain Admins. That costs one process for each file whose mode excludes anybody. If the lookup fails, the user has no groups.

**Test.** `descriptor_with_owner_is_refused`. `TestDomainUsers` covers the lookup in a domain; no test takes ownership as an administrator.
