# Another office's change ends a byte-range lock within its own office

**Found by.** An independent, model-run test of the clients.

**How it showed.** After another office renamed or saved the file, a local program got an exclusive lock on bytes that a reader had locked.

**Cause.** The change gives the file a new kernel inode, and the kernel keeps `fcntl` locks by inode.

**Fix.** The mount keeps the locks, by file ID. This is the part of [a removed fix](shared-lock-admits-other-office.md) that sends no message to the hub.
The locks of a database's `-shm` file stay with their version, because SQLite takes them for proof of shared pages.

That fix mistook the locks of open file descriptions for those of processes. The mount now reads the caller's system call where they differ: before it looks for a deadlock, and when an owner ID may have been reused.
The kernel reports the last close only after it has returned, so a conflict just after a close waits up to 0.5 s for that report.

**Cost.** Each lock call, each local close of a read-only descriptor and each of Samba's lock checks before a read or write is a request to the mount. Such a close waits for a write or `fsync` of the file that is in progress, and fails with `ENOTCONN` after a failover. `/proc/locks` does not list the locks.

**Test.** `remote_change_cancels_range_lock`. `byte_range_locks_follow_fcntl` and `TestTableAgreesWithAModelOfSingleBytes` check the rules that the kernel applied.
