# The next holder of an fcntl lock misses saves after a failover

**Found by.** An independent, model-run test of the locks between offices.

**How it showed.** A program saved 16 MiB under `lockf` on a lock file, and its primary was killed. Another office got a shared lock, and read the former version.

**Cause.** The mount saw no `fcntl` lock, and the reader's open takes no lease. So nothing made it wait for the upload, with or without the failover.

**Fix.** The mount [now gets those requests](remote-change-cancels-range-lock.md). On a file with a mutex's name, a local program's range counts as a `flock` between offices, which orders the saves and excludes the other kind.
Empty files with other names are left out, because a new database is one. So are Samba's requests, whose wait would stall a whole connection.

**Cost.** Such a lock has the round trips of a `flock`, and its refusals in an outage. Between offices, disjoint ranges of a lock file conflict.

**Test.** `failover_forgets_saves_under_range_lock`, `shared_range_on_lock_file`.
