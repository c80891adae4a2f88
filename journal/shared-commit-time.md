# One commit time across shards

**Problem.** Each shard stamped its part of a transaction with its own time. A snapshot is a time, so one between the two stamps [lacked the moved file](bugs/snapshot-omits-moved-file.md) or had it twice.
The parts of a staged save had the same gap.

**Decision.** The coordinator puts a time in its decision: the latest of its own clock and the prepares' times. Every shard applies its part at that time. A staged save uses the time of its decision for all parts.

- A shard never uses a time after that of its own command, so a fast clock elsewhere cannot make its histories fall. Its leader first waits up to 0.1 s for its clock to reach the time.
- A part now appears in the past. So a read at a time waits for the transactions that are prepared in its directory when it begins, and for its staged saves.
- Only requests of control version 7 get such a time. A replica of 0.6.0 would ignore it during an upgrade, and diverge.

| Option, compared by reasoning | Why not |
|---|---|
| A hybrid logical clock in each shard | It is exact at any skew, but one node with a wrong year would move every shard's times there for good, and retention with them. |
| A second time in each version, only for snapshots | Permissions, moves and retention read the commit time too, and would disagree with the listing. It also enlarges the feed. |
| Choose a snapshot's time between transactions | It needs a barrier across all shards, and does nothing for `restore --at` and Previous Versions. |

**Costs.** A transaction waits for the skew between two hub nodes, up to 0.1 s. Beyond that the parts get different times, as before.
A snapshot's directory cannot be read while a transaction there waits for its coordinator, or while a staged save commits there.

**A wrong guess.** The first version stamped every transaction, and passed all tests. Only the comment on `EncodeCommand` showed that old replicas apply the same log.
The first test of staged saves passed without the fix, because no time passes in the hub of the edge's tests.
