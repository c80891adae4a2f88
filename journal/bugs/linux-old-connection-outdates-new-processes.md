# An old SQLite connection makes its Linux workstation read an old version

**Found by.** An independent, model-run test of SQLite in WAL mode.

**How it showed.** One `sqlite3` process on a Linux SMB workstation had queried a database and stayed connected. Another office committed an update. New processes on the workstation returned the old rows
without an error, also 12 s after the writer had closed the database. They returned the new rows once the old process had exited, and in a control without it.

**Cause.** Not traced. Linux's client shares one SMB handle between programs that open a file with the same flags, and an open handle keeps its version.

**Fix.** None has been attempted.

**Test.** `linux_old_connection_outdates_new_processes` is expected to fail. The bug has shown with Linux 6.1 and Samba 4.17.
