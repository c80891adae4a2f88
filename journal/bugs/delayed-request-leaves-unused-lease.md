# A request that an outage had delayed left an unused lease

**Found by.** The [audit](../audit.md#limits-that-the-manual-lacked).

**How it showed.** An office held leases on files that it had never had open, and a later outage locked them for their last editor.

**Cause.** A dead connection retransmitted the requests after the filer had repeated them on a new one, and had returned those leases. The hub granted them again, and the responses reached nobody.

**Fix.** Each request for leases carries the number of requests that this primary has given up. The leader refuses one that arrives after a higher number of the same generation.
A deadline on the hub's clock was not built: behind a long queue it would refuse every repetition too. Opening the lease session again would list all of its leases after each outage.

**Cost.** A request that a later one overtakes just after a lost response is repeated. The number is in the leader's memory, so a delayed request still gets its lease if it is the office's first at a new leader.

**Tests.** `locks_and_sets/delayed_request_leaves_unused_lease`, `TestRequestThatArrivesAfterItsRepetitionGetsNoLease`.
