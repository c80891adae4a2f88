# Leases did not expire while the object store was down

**Found by.** An independent, model-run test of the documented limits.

**How it showed.** With the store down, a cut-off office's file stayed locked after the regrant wait, while `locks` said that it was available.

**Cause.** A lease session expired only once the archive had it as expiring, so that a rebuilt hub would not give a revoked lease back.

**Fix.** The expiry no longer waits for a store that fails. Instead an office whose term has lapsed gets no new term from a rebuilt hub until the wait for all offices has ended, and then lists its leases again.
A higher fence that another office reclaims or resends has replaced its lease by then. Cost: after a rebuild that took longer than the term, write-opens of leased files are refused during that wait.

A first attempt made such an office give up all its leases. It was safe, but most rebuilds take longer than the term, so it would have unlocked every open file.

**Test.** `internal/hub/shard/testdata/sessions/expiry_without_object_store`, `TestLeaseExpiresDuringAStoreOutageAndARestoreDoesNotReviveIt`, `TestResentCommitEndsTheLeaseThatExpiredDuringAStoreOutage`, `TestOpenFileStaysLockedThroughARestoreThatOutlastsTheTerm`.
