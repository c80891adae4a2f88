# A rebuilt hub accepted a revoked fence

**Found by.** The simulation (`P2`), in about 1 of 5,000 new seeds, such as 820004834 and 820015347 at 80feee9.

**How it showed.** A lease expired and went to another office while the object store was down. The hub was then lost, and the second office did not reclaim the lease. The first office later committed under its old fence.
The commit's base was the head, and no seed lost a save or had two valid leases at once.

**Cause.** Leases expire during an outage of the object store, so the archive can lack an expiry. Neither it nor the first holder knows of the second grant. No release had the bug.

**Fix.** An office that reaches a restored shard without a running term says so, and gives up the leases that it is not using. The shard refuses its new commits until the wait has ended, and then gives each remaining lease a new fence.
Open files move to it and stay locked. Earlier saves keep the former fence: the hub rejects them, and applies them if nobody contests them, as after any revocation.

A new fence during the wait would outrank the one that the second office may still reclaim. Giving up all leases unlocked every open file after a slow restore. The first version also copied a later save that shared a group with an earlier one (seeds 1000700731 and 1000802439).

The cost is an applied copy of each save that was uncommitted across such a restore. An open file's next save also listed the version that it had loaded (seed 1000032205), until the record of that load moved to the new fence too (`TestLoadStaysProofUnderAReplacedFence`). A save whose base the restored hub lacks becomes a conflict copy and not the head.
A [frozen clock](frozen-clock-keeps-revoked-fence.md) needed a second fix.

Between the end of the wait and the office's next `OpenSession`, the shard still answered a request for such a lease with the former fence (seeds 1000011514 and 2000000119 at 423e7237).
The office had no term then and its commits were refused, so it could not use that grant. The leader now refuses the request too.

**Test.** `rebuild_accepts_revoked_fence`, `TestRestoreReplacesTheFenceOfALeaseThatMayHaveExpired`, `TestOpenFileKeepsItsLockIfTheResponseWithItsNewFenceIsLost` and
`TestUnconfirmedFenceIsRefusedUntilItIsReplacedAndThenRejected`. Both seeds pass at 80feee9 with the replacement of fences.
