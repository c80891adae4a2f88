# A user who may only read a lock file blocked its writers in other offices

**Found by.** A suspicion from an independent, model-run test of the clients. At 2f11672 a shared `flock` did not have this effect.

**How it showed.** A user with read permission took a shared `flock` on `*.lock` or on an empty file, and the owner's write-opens in another office failed with `EACCES`. On a local disk the open succeeds, and only an exclusive `flock` waits.

**Cause.** [A shared `flock` on a lock file](shared-lock-admits-other-office.md) kept the lease of the file's name, which cannot tell a writer from a program that locks.

**Fix.** `flock` has leases of its own, in a directory that does not exist and whose ID derives from the file's: `exclusive`, and `shared-ID` for each office. An office acquires its `shared-ID` while it holds `exclusive`.
For an exclusive lock it acquires `exclusive`, and then lists and recalls the others. That is a readers-writer lock made of ordinary leases, so the hub and the formats are unchanged. It applies to every file.

Taking no lease for a user without write permission was rejected: that user's lock would again admit an exclusive one.

**Cost.** An exclusive `flock` takes three more round trips unless the office has had it in the last minute, and a shared one takes two. With five programs in three offices at 30 ms, the median wait rose from 0.16 to 0.26 s on a lock file, and from 0 to 0.2 s on a document, where the locks had not held (one run each).
Each locked file leaves the record of an absent name. This fix had [regressions](flock-leases-regress.md).

**Test.** `shared_flock_blocks_writers`, `TestLocksAcrossOffices`, and the tests in `filelock_test.go`.
