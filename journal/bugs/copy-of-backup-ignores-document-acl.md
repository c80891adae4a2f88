# The conflict copy of a journal or a backup ignores the document's ACL

**Found by.** An independent, model-run test of [the check at each open](copied-backup-and-journal-lack-acl.md).

**How it showed.** A user whom the ACL of `fees` excludes read the conflict copies of `fees~` and `fees-wal`.

**Cause.** The check finds the document by the file's name, and the name of a copy has another suffix.

**Fix.** If no document matches the copy's name, the check uses that name without its conflict suffix. The journal of a copied database thus follows the ACL of that copy.
The check goes by names: it lasts after `conflicts resolve --keep both` until the file is renamed, and it ends if a user creates a document that matches the copy's name.

**Test.** `copy_of_backup_ignores_document_acl`, `copied_journal_admits_rightful_users`.

`created_file_lifts_limit_of_backup_copy`, from an independent, model-run test, shows that a new document with a matching name lifts the limit. It is expected to fail, and has had no attempt.
