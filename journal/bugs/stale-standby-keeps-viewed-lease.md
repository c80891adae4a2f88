# A takeover out of sync kept the leases of files that were only viewed

**Found by.** The [audit](../audit.md#open-in-the-last-batch).

**How it showed.** A viewer had another office's file open for writing when a lone filer failed. Its partner kept that lease, and a later outage locked the file for its last editor.

**Cause.** A lease that the hub lists and the filer's table lacks is transient if another office wrote the head. The filer decided that at once, when its catalog was old or empty.

**Fix.** It decides again once the catalog has reached the position of the list, and fetches the heads that it lacks. A lease that has been used since then stays.

**Cost.** After such a takeover, one listing for each directory with an unknown lease, one at a time.

**Tests.** `locks_and_sets/stale_standby_keeps_viewed_lease`, `TestTakeoverOutOfSyncReturnsOnlyTheViewedLeases`.
