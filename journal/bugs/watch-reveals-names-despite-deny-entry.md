# A recursive watch received names from a directory with a deny entry

**Found by.** An independent, model-run test of the SMB connector.

**How it showed.** With the ACL "deny Alice; allow Everyone", Alice's watch of the parent received the name of a file that a local program had created.

**Cause.** The filer evaluated the ACL only for an anonymous user, whom no deny entry names.

**Fix.** Any deny entry for listing makes the directory restricted. Cost: all watches get `STATUS_NOTIFY_ENUM_DIR` for it.

**Test.** `watch_reveals_names_despite_deny_entry`.
