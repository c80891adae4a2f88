# New connections fail while their process keeps an older one

**Found by.** An independent, model-run test of SQLite in WAL mode.

**How it showed.** After another office's checkpoint, each new connection failed with "disk I/O error". The last release returned wrong rows instead.

**Cause.** By reading the code: SQLite keeps a closed connection's descriptor while its process has a lock on the file, and reuses it. That descriptor has the superseded version, and no open reaches the filer.

**Still open.** No fix has been tried. Connections work again once the process has closed all of them.

**Test.** `hangs/reconnection_keeps_failing_beside_open_connection` is expected to fail.
