# A durable lease table, so that nothing is reclaimed

## Problem

An office holds about 25,000 leases, because they stay with the last writer. After an outage or a hub failover it must
learn which it still has, at the time when everybody is opening files.

## Options

| | Cost of a reconnection | |
|---|---|---|
| Clients reclaim each lease during a grace period | 25,000 requests; 104 min if serial at 250 ms | Nobody gets a grant during the grace period, and a missed grace period plus a second restart resurrects a lock |
| Expiry drops all leases of the session | One request, then a round trip for each file that is opened again | Every uncommitted save becomes a conflict copy, contended or not |
| Durable table; the office downloads its leases | One round trip, 714 KB measured | Kept for a machine that has lost its own table |
| Durable table; only contended names are revoked, and the office sends a cursor | One round trip, 12 bytes measured, plus the revocations | Chosen |

The price is one Raft commit per grant, which is 1.8 ms (median, three nodes on one busy machine) beside a round trip
of 30 to 250 ms.

## Details that mattered

- A heartbeat never revives a session. `OpenSession` does, in one log entry that raises the session's generation, and
  its response carries the revocations. If the response is lost, the office still presents the old generation, so its
  heartbeats fail and it asks again. The alternative, refusing the revival until the cursor covers every revocation,
  needs two round trips whenever there is one.
- Expiry alone rejects no commit. A fence is current until the name is revoked.
- Under an expired directory lease, a contended name is revoked as one more exclusion. Revoking the whole directory
  lease would be simpler, but the next office could then take it, and the returning office's new files there would
  become visible conflict copies although nobody had touched those names.
- Optional names and directory lease requests revoke nothing, for the same reason. The cost is that the leases of a
  session that never returns are taken back one name at a time.
- A release and the grant to the first waiter are one log entry, so a hand-off is the two round trips plus one commit:
  201.8 ms in virtual time at 100 ms each. The waiter must have a request in progress and have been heard from in the
  last 3 s. Otherwise an office that was cut off while it waited would get a lease that nobody can recall.
- Revocations are never pruned. There is one per name taken from an expired session, and a machine with an old cursor
  must not miss any.
