# One absent office holds up a rebuilt hub (open)

**Found by.** An independent, model-run test of the documented limits.

**How it showed.** After a rebuild, an office that was cut off and had never used a file kept all others from opening each other's files for the regrant wait.

**Cause.** A grant is answered before it is archived, so the archive cannot show that an office holds no lease.

**Fix.** None has all three of: P2; a hub that gives a connected office a free file while the object store is down; and a rebuilt hub that gives a file away while office A is absent, within a term.

*Proof.* Take a run in which the hub is lost at time t, and its successor grants a name without A. In a second run the hub instead loses its paths to the store and to all other offices at t.
A's link returns, and A gets the name, which is free. Then the hub is lost, and A is cut off again. The archive and every other office have received the same messages in both runs,
so the successor grants the name in the second run too, and two offices hold it. No record on other offices' filers helps, since the second run reaches none.
A name that a present office holds is the exception, because A could get it only through a recall that this office has answered.

**What could be traded.**

- An archived mark that A is idle gives up the second property: an office that reconnects during an outage of the store gets no file until it ends. With other offices as witnesses of A's return, that is only while none of them is connected,
  but P2 then depends on their disks. Neither spares the wait for an office that was connected until the loss. An outage of the store is far more likely than the loss of every hub disk.
- Handing over only the names that present offices hold is safe for P2. But a write-open also needs its path, its file set and the earlier commits of its directory, which A may have changed.

Neither was built. The operator, who can know that A is switched off, ends the wait with `office close`.

**Test.** `absent_office_stalls_rebuilt_hub`, which is expected to fail.
