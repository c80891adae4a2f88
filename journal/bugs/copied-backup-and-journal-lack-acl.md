# Journals, undo files and copied backups lacked their document's ACL (open)

**Found by.** An independent, model-run test of clients.

**How it showed.** A denied SMB user read restricted text in `fees.txt~`, `.fees.txt.un~` and `pay.db-journal`.

**Cause.** Vim and SQLite copy the document's mode, which is 0666, and cannot copy its ACL.

**Failed attempts.** An independent, model-run test found regressions in both, and both were reverted.

- 5192d013 intersected the inherited ACL with the document's. That [made databases unusable](journal-acl-excludes-database-users.md).
- cbefb73f gave backups and undo files a copy of the document's ACL. That [exposed documents and blocked Vim](copied-backup-lifts-later-restriction.md).

These files inherit from their directory, as on Windows. Only their earlier versions are limited by the document's permissions.
An SMB client's swap file inherits too, because Samba stores the inherited ACL after the creation. No fix of that has been tried.

**Test.** `copied_backup_and_journal_lack_acl` and `smb_swap_file_exposes_document` are expected failures.
