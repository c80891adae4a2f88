# A byte-range lock of Linux's SMB client did not exclude a local program (partly open)

**Found by.** An independent, model-run test of the clients.

**How it showed.** The client and a program on the filer both got a lock on the same bytes, in either order.

**Cause.** While its lease allows write caching, the client sends no locks. Samba withholds that right only beside its own clients.

**Fix.** A local write-open takes that right away and waits for the acknowledgement, which follows the client's locks. So does a local lock, [which the mount now gets](remote-change-cancels-range-lock.md), and a later SMB open of a locked file loses the right too.

A lock that the client's program takes within 25 ms of its open is still granted, without any request. A page that it changes in that interval [is merged](../outdated-write-back.md).
The mount cannot influence what Samba grants with the reply to an open. Both other ways [were built and failed](linux-client-reads-zeros.md): a break that is sent at once overtakes the reply, and without leases Linux reads wrong bytes.

**Cost.** A local write-open or lock waits for the client.

**Test.** `cached_range_lock_admits_local_program`. `immediate_cached_lock_ignores_local_lock` is an expected failure.
