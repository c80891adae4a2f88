# An open viewer kept its workstation from copying a log

**Found by.** An independent, model-run test of SQLite in WAL mode.

**How it showed.** While one program of an SMB workstation had an older version of a database open, another could copy the current database, but got `NETWORK_BUSY` for its log. The last release did not have this bug.

**Cause.** An SMB connection is one client, so the [check of a log's reads](reader-mixes-database-and-newer-log.md) paired the log with the viewer's handle.

**Fix.** The check passes if the SMB client's last open of the database, even a closed one, was of the current contents.

**Cost.** After such an open, an older SQLite connection of that workstation is unprotected, like [the older of two connections](older-connection-mixes-database-and-log.md).

**Still open.** A copy that reads the log before it opens the database is refused. Its opens are those of an outdated SQLite connection, which would return wrong rows.

**Test.** `hangs/open_viewer_blocks_copy_of_log`; `hangs/open_viewer_blocks_first_read_of_log` is expected to fail.
