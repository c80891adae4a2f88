# The ACL of a copied backup exposed its document, or blocked Vim

**Found by.** An independent, model-run test of earlier fixes.

**How it showed.** `mv plan.txt~ plan.txt` readmitted a removed user. An undo file in a private directory became public. Vim could not delete a colleague's backup, and refused to save.

**Cause.** cbefb73f copied the document's whole ACL to those files, where it counted as set by the program. No release had that rule.

**Fix.** It was reverted, at the cost of [the exposure that it had ended](copied-backup-and-journal-lack-acl.md).

**Test.** `copied_backup_lifts_later_restriction`, `undo_file_escapes_directory_acl`, `copied_backup_acl_blocks_vim`.
