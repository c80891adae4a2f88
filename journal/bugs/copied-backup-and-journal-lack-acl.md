# Journals, undo files and copied backups lacked their document's ACL

**Found by.** An independent, model-run test of clients.

**How it showed.** A denied SMB user read restricted text in `fees.txt~`, `.fees.txt.un~` and `pay.db-journal`.

**Cause.** Vim and SQLite copy the document's mode, which is 0666, and cannot copy its ACL. Samba stores the inherited ACL after the creation of a swap file.

**Failed attempts.** An independent, model-run test found regressions in both, and both were reverted.

- 5192d013 intersected the inherited ACL with the document's. That [made databases unusable](journal-acl-excludes-database-users.md).
- cbefb73f gave backups and undo files a copy of the document's ACL. That [exposed documents and blocked Vim](copied-backup-lifts-later-restriction.md).

**Fix.** These files keep the ACL of their directory. At each open or rename, the mount also requires that the present ACL of the document lets the user read, unless the user owns the file.
Nothing is stored, so a change of that ACL counts at once, and the right to delete stays. The same check applies to their snapshots and downloads, but not to `restore`.

The check finds the document by name. It ends when the document is deleted or renamed, and does not stop a user who may take ownership of the file.

**Test.** `copied_backup_and_journal_lack_acl`, `smb_swap_file_exposes_document`, `auxiliary_file_follows_document_acl`.
