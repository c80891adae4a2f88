# An open viewer kept its workstation from copying a log

**Found by.** An independent, model-run test of SQLite in WAL mode.

**How it showed.** While one program of an SMB workstation had an older version of a database open, another could copy the current database, but got `NETWORK_BUSY` for its log. The last release did not have this bug.

**Cause.** An SMB connection is one client, so the [check of a log's reads](reader-mixes-database-and-newer-log.md) paired the log with the viewer's handle.

**Fix.** The check applies to an SMB client only while it has the log's index open, as a SQLite connection does before it reads the log. A database handle that has a log open is not paired with another.

An exemption after an open of the current database was not kept. It left an older connection unprotected, and refused a copy that read the log first.

**Cost.** The copy is still refused if the workstation has both the index open and an outdated handle without a log.

**Test.** `hangs/open_viewer_blocks_copy_of_log`, `hangs/open_viewer_blocks_first_read_of_log`. `hangs/outdated_connection_blocks_copy_of_log` shows the cost, and is expected to fail.
