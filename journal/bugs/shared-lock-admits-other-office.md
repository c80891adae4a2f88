# A shared lock did not exclude another office's exclusive lock

**Found by.** It was a documented limit; an independent, model-run test reproduced it.

**How it showed.** `flock -s` in one office and `flock -x` in another both succeeded, so a reader could see a writer's files half changed.

**Cause.** Only an exclusive lock took the lease, and the hub has no shared leases.

**Fix.** For `flock`, [leases of its own](reader-flock-blocks-writers.md). Two earlier attempts took the lease of the file's name: for every file, which refused the saves of programs that take no lock, and for lock files only, which did the same to their writers.

A shared byte-range lock still binds one office, except [on a lock file](failover-forgets-saves-under-range-lock.md). That reader's descriptor keeps its version, so the locked bytes do not change under it, but other files can.

A fix was built (63131f6b) and removed. The mount kept the `fcntl` locks. Each file had a token, a lease whose holder granted ranges by itself, and published those that it held as further leases before it handed the token over.
It passed the script, but an independent, model-run test found worse bugs:

- SQLite opens a database, locks it, and then opens its log. The wait for the token paired an old database with a later log, and a query returned a wrong sum.
- A range that had ended just before a cut refused the saves or queries of the other side for the whole outage.
- Readers in six offices took up to 13 s for a query, and one SMB lock stalled its whole connection.
- FUSE does not mark the locks of open file descriptions, which gave false deadlocks and locks that outlived their close.

A second attempt cured the outages, but only turned the wrong sum into an I/O error, and a first query still took 9 s.
No fix is exact in an outage: the office with the lease must save, the others must query, both need a lock on the same bytes, and they exchange no message.

An exclusive lock on a read-only SMB handle cannot be fixed apart from the shared ones. `F_WRLCK` needs a writable descriptor, so Samba asks the mount for `F_RDLCK`, as for a shared lock.
It stores the real kind only after that call has succeeded, and makes no other before it replies. Treating both as exclusive would let only one office at a time query a database.

**Test.** `shared_flock_on_lock_file`, `TestLocksAcrossOffices`. `shared_lock_admits_other_office` is expected to fail, for `lockf` only. So is `smb_exclusive_range_granted_in_two_offices`, for read-only SMB handles. `finished_query_blocks_saves_in_outage` guards against a further attempt.
