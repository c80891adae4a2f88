# New connections fail while their process keeps an older one

**Found by.** An independent, model-run test of SQLite in WAL mode.

**How it showed.** After another office's checkpoint, each new connection failed with "disk I/O error". The last release returned wrong rows instead.

**Cause.** By reading the code: SQLite keeps a closed connection's descriptor while its process has a lock on the file, and reuses it. That descriptor has the superseded version, and no open reaches the filer.

**Still open.** Connections work again once the process has closed all of them. SQLite reuses a descriptor by its inode number, so two attempts gave the new version another number. Both made the script pass, and neither was kept:

- With the number alone, closing the older connection ended the process's lock on the database. Another process then removed the log of the newer connection, whose next committed transaction was missing from the database.
- With separate locks for each number, an older connection's first query opened the current index a second time. Its close ended the process's locks there, and another process wrote during the newer connection's write transaction.

**Test.** `hangs/reconnection_keeps_failing_beside_open_connection` is expected to fail.
