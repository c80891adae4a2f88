# Grants and commits per second

## Problem

The morning peak is 50 opens a second, but the headroom (400 offices at ten times the load) is 5,000. The first run of
`BenchmarkHub` (three nodes on Pebble in one process, 16 shards, 256 clients, new names in unevenly busy directories) gave
2,081 grants a second, or 776 grants with their commits, while using only three of 32 cores.

## What the profile showed

The guess was fsync, or the leader's mutex. It was neither.

- One task per node applied the entries of all groups and also wrote the log. It spent three quarters of its time in Pebble
  `Get`s, and most were repeats: the shard's counters, the session, and the same name and lease several times in one entry.
- Each applied entry woke every proposer of its group, and they queued on the node's mutex.

## Changes

Each row includes those above it. 20,000 grants with commits, the versions alternating, three runs each. The machine was shared,
with a load average of 140 to 460 on 32 cores, so the rates are far below what it can do and only the CPU time is steady.

| | Operations a second | p99, ms | CPU seconds, all three nodes |
|---|---|---|---|
| Start | 687, 420, 1,142 | 1,093, 1,999, 702 | 49.6, 53.1, 53.1 |
| A write-through cache of 512 KiB per group for keys that entries read | 1,090, 1,235, 1,337 | 657, 650, 548 | 43.0, 48.2, 57.1 |
| A condition variable per proposal | 691, 1,631, 2,337 | 1,078, 339, 225 | 41.0, 40.6, 46.8 |
| One apply task per group | 1,167, 1,710, 1,524 | 516, 397, 450 | 40.0, 38.3, 39.9 |

At a load average of 50, one run each gave 1,282, 1,422, 1,456 and 2,537 a second.

The last change also matters for latency once the tree outgrows memory: a read that waits for the disk no longer delays log
appends or other shards. Jobs that replace or compact state still wait for all apply tasks, which keeps their order.

## What remains

A grant with its commit costs about 0.6 ms of CPU on each node, a fifth of it in `Get`s of keys that do not exist yet, and a tenth
each in Pebble's writes and garbage collection. One grant alone takes 1.8 ms (p99 5.7 ms), against a round trip of at least 30 ms.
A heartbeat for 16 shards costs about 1 ms of CPU in all, before gRPC, so 400 offices need under half a core; batching the
forwarded parts by node was therefore not done.
