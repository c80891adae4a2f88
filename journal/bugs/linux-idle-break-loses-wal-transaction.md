# Linux's SMB client lost a committed SQLite transaction

**Found by.** An independent, model-run test of SQLite in WAL mode.

**How it showed.** A connection committed, was idle for 12 s, and committed again. After a listing of the directory it was back at the first transaction, and its next commit overwrote the second.

**Cause.** The filer broke the SMB lease of the idle `-shm` file, so the client sent its cached byte-range locks, among them SQLite's shared lock in the first page.
SMB locks are mandatory. The write-back of that mapped page failed with `EACCES`, and the client discarded it and read the older index.

**Fix.** A handle on a `-shm` file never counts as idle. A mapping is used without requests, so their absence proves nothing.

**Cost.** If a computer drops off the network with such a file open, another computer's open of it can wait 30 s, however long it has been idle.

**Still open.** Any other break of that lease has the same effect. That was shown with a query by a program on the filer, which itself fails with "locking protocol". An open by a second computer also breaks the lease; that case has not been run.

**Failed attempt.** `EndWriteCaching` refused a local write-open or lock of a `-shm` file on which Linux's client had a write lease. The transaction was still lost:
the file system opens the file before that check, which makes the client's handle outdated, and the lease is broken for that reason. A refusal before the open has not been tried.

**Test.** `durability/linux_idle_break_loses_wal_transaction`; `durability/local_query_loses_linux_wal_transaction` is expected to fail.
