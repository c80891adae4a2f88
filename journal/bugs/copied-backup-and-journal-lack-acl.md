# Journals, undo files and copied backups lacked their document's ACL (open)

**Found by.** An independent, model-run test of clients.

**How it showed.** A denied SMB user read restricted text in `fees.txt~`, `.fees.txt.un~` and `pay.db-journal`.

**Cause.** Vim and SQLite copy the document's mode, which is 0666, and cannot copy its ACL.

**Fix.** A local program's `NAME~` and `.NAME.un~` get a copy of the document's ACL if that is restricting. Intersecting it with the inherited ACL left no entry if one named a group and the other its members.

**Failed attempt.** Giving journals the ACL [made databases unusable](journal-acl-excludes-database-users.md), and was reverted. They inherit from their directory, as on Windows.

**Test.** `copied_backup_acl_excludes_readers`. `copied_backup_and_journal_lack_acl` is an expected failure because of the journal.
