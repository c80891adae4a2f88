# The conflict copy of a journal or a backup ignores the document's ACL (open)

**Found by.** An independent, model-run test of [the check at each open](copied-backup-and-journal-lack-acl.md).

**How it showed.** A user whom the ACL of `fees` excludes read the conflict copies of `fees~` and `fees-wal`.

**Cause.** The check finds the document by the file's name, and the name of a copy has another suffix.

**Fix.** None. A trial that removed the conflict suffix from the name passed the script, and went on refusing both copies after `conflicts resolve --keep both`.
It was not kept, and has not been run with the copy of a whole database, whose journal belongs to the copy.

**Test.** `copy_of_backup_ignores_document_acl` is an expected failure.
