# Two-phase transactions between shards

## Problem

Moving a file or a directory between shards, and removing a directory, change two Raft groups. A crash at any step must
leave one link, never two, none or a cycle.

## Options

1. Link first, then unlink, with a durable reminder. No locks, but there are two links for a while, and a stale fence in the
   second shard is found too late.
2. Two-phase commit with a durable coordinator state machine that resumes after a crash.
3. Two-phase commit in which the coordinator stores only its decision. A participant that has been prepared for 0.5 s asks
   for it; if there is none and no call on the coordinator's leader is working on it, the answer is a recorded abort. Chosen.

3 has no resumption code: the edge retries with the same operation ID, which each participant looks up. The first sketch
aborted after a fixed timeout. A directory move can wait 4 s for an office's freshness, so the timeout would have been
about 15 s, and a crashed coordinator would have locked the names for that long. Asking its leader's memory takes an election.

| In virtual time: 100 ms round trip, 1 ms fsync | Time | Log entries |
|---|---|---|
| Commit in one shard | 101 ms | 1 |
| File move between shards | 107 ms | 4 |
| Directory removal | 107 ms | 4 |
| Directory rename in one parent | 205 ms | 2 |
| Directory move between shards | 211 ms | 6 |

Parallel prepares would save about 2 ms, and need deadlock handling. They run in shard order.

## Details that mattered

- Only acceptance is atomic. A rejection adds conflict copies and removes nothing, so each shard records it alone.
- The second phase must not fail or wait, so a prepare passes the announce barrier first and locks the names of the
  conflict copies that it will write.
- Shard 0 serializes moves to another parent, but only from the cycle check to the end. Holding that lock during the barrier
  would allow one move per slowest round trip in the whole firm. A new leader first completes the last decided move, or
  its check would read a stale reverse index.
- A destination whose ancestors do not reach the root is refused. It could be linked beneath the moved directory later.
- Vetoes are kept in memory, so a move is aborted if the participant's leader changes after the prepare.
- A removal recalls only unexpired leases. If an expired session returns with a save, its fence is still current, and the
  commit restores the directory and its ancestors without a conflict copy.

## Testing

Each operation is interrupted by a power loss of all nodes after each of its log entries, and of its coordinator before and
after each call between nodes. A random workload of saves, moves and removals under crashes, pauses, cuts, stalled disks and
duplicated requests checks the tree and every acknowledged save; 400 seeds passed.
