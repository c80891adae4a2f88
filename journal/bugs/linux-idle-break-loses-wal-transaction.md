# Linux's SMB client lost a committed SQLite transaction

**Found by.** An independent, model-run test of SQLite in WAL mode.

**How it showed.** A connection committed, was idle for 12 s, and committed again. After a listing of the directory it was back at the first transaction, and its next commit overwrote the second.
A query by a program on the filer or by a second computer had the same effect as the idle time.

**Cause.** The filer broke the SMB lease of the idle `-shm` file, so the client sent its cached byte-range locks, among them SQLite's shared lock in the first page.
SMB locks are mandatory. The write-back of that mapped page failed with `EACCES`, and the client discarded it and read the older index.
The client invalidates the page when it sees a new modification time. By default Samba lists a constant time for an open file. With the filer's `smbd search ask sharemode = no`, Samba on a local disk loses the transaction too.

**Fix.** A handle on a `-shm` file never counts as idle. A mapping is used without requests, so their absence proves nothing.
For the other breaks, the mount's reported time of a `-shm` file ignores writes while an SMB client has it open for writing. It follows explicit changes, because Samba 4.17 makes one and answers queries with it; a constant time still lost the transaction.

**Cost.** If a computer drops off the network with such a file open, another computer's open of it can wait 30 s, however long it has been idle.

**Still open.** After a break the page still cannot be written back, so any other invalidation loses it. A `touch` of the `-shm` file shows that. `ls` can report an I/O error for the file.
Samba on a local disk shares the cause: it lost the transaction after a second connection's query and a read of that file. With a Samba later than 4.22 the filer tracks no handles, so the fix does not apply.

**Failed attempts.** `EndWriteCaching` refused a local write-open or lock of a `-shm` file on which Linux's client had a write lease. The transaction was still lost:
the file system opens the file before that check, which makes the client's handle outdated, and the lease is broken for that reason.

A refusal before the open, also of other SMB connections, kept the transaction after a second connection's query. It was still lost after root's query on the filer; the source of that break was not traced.

**Test.** In `durability/`: `linux_idle_break_loses_wal_transaction`, `local_query_loses_linux_wal_transaction` and `second_computer_loses_linux_wal_transaction`; `touch_loses_linux_wal_transaction` is expected to fail.
`TestSharedMemoryKeepsItsModifyTimeUntilTheLastWritableHandleCloses`.
