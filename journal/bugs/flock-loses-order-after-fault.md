# A counter under a `flock` got conflict copies after a failover or a cut

**Found by.** A suspicion from two independent, model-run tests with random faults.

**How it showed.** The next holder of the lock read the previous value, and its save made a visible copy.

**Cause.** There were two. A new primary returned the inherited leases of locks at once, while the saves under them were still uncommitted. And an office that was cut off between a grant and the arrival of the last holder's commits granted the lock without them.

**Fix.** The inherited leases of locks and lock files stay until the inherited saves have committed. A lock counts as contested until the office has the commits of all shards from before its grant.

**Cost.** After a failover, the next holder waits for every user's earlier uploads. While any shard is unreachable, a `flock` does not move between offices.

**Test.** `failover_forgets_saves_under_flock`, `TestFlockPassesWithItsHoldersSavesAfterARestart`, `TestOutageBeforeTheLastHoldersSavesArriveGrantsNoFlock`.
