# Journals, undo files and copied backups lacked their document's ACL

**Found by.** An independent, model-run test of clients.

**How it showed.** A denied SMB user read restricted text in `fees.txt~`, `.fees.txt.un~` and `pay.db-journal`.

**Cause.** Vim and SQLite copy the document's mode, which is 0666, and cannot copy its ACL.

**Fix.** Those names are treated like swap files. A copy under any other name, and a journal that an SMB client creates, inherit only from their directory, as on Windows.

**Test.** `copied_backup_and_journal_lack_acl`.
