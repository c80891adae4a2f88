# The merge of a conflict copy made another copy

**Found by.** An independent test that followed the manual's steps with Vim.

**How it showed.** In the office that had been cut off, a new Vim process loaded the other office's version and saved it with both edits. That version became a visible copy.

**Cause.** No read through a read-only handle counted for a version from an outage, because an editor that was open throughout makes the same calls for a preview.

**Fix.** A local process without a record under that path has loaded no older version, so its read counts for itself, though not for its user. Its save makes a listed copy, as it would without an outage.

**What remains.** A new SMB connection may be the reconnect of an editor with an older buffer, which needs the visible copy, and makes the same calls. So a merge over SMB still makes one.
I expected an editor that reads through a write handle to be exempt. On real processes it got the copy too, when the same user had made the rejected save over SMB. That fits the rule for a user's later connections after a lost lease.

**Test.** `merge_after_outage_makes_new_copy`. `merge_over_smb_makes_new_copy` is an expected failure. Two of the three clients of the provenance model are now local.
