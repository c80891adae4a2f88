# A database named like a backup was no member of its journal's set

**Found by.** An independent test of the clients.

**How it showed.** A cut-off office's journal of `survey.bak` undid another office's committed transaction. With a write-ahead log, its own transaction was left in the copy of a log without a database.

**Cause.** A file set ignores the names of backups and owner files, but not their journals.

**Fix.** A name with a journal is a member. The filer applies that when a branch begins, and the hub from mutation revision 5 on for every request, also a salvage or a branch that began before the journal.

**Cost.** Three lookups for each ignored name when a branch begins.

**Test.** `locks_and_sets/backup_name_separates_database_from_journal`.
