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

## On separate machines

The target is 50,000 grants a second on five 8-core nodes, growing nearly in proportion from three nodes to nine. Both were missed.

`leasefs-bench grants` acts as 40 offices over TLS, with heartbeats and long polls. Each request asks for one existing file of
100,000. A fifth of the grants recall the name from another office. The others are released in batches, about a second later. One
project has half of the traffic, and the busiest shard a fifth. Each node and the generator had a virtual machine with 8 AMD EPYC cores,
3 to 5 ms from the others through tunnels. The archive went to MinIO. The machines differ in speed, so only figures of one table compare.

### Roofline

With five nodes every node holds every shard. The tunnels and the kernel leave a hub process about 5.8 cores, so 50,000 a second allows
116 µs of CPU for each grant with its release, on each node. Disk and network are far from their limits: an fsync takes 0.5 ms and
is shared, and a node sends under three packets for each grant. The start was 600 µs.

### Changes

Five nodes, 2,000 requests in progress, one run of 12 to 15 s each. Each row includes those above it. Repeated runs differ by about 6% either way.

| | Grants a second |
|---|---|
| Start, with the larger Pebble caches of `large-namespace.md` | 8,992 |
| One Pebble batch for consecutive entries, one Raft message for the proposals that wait, one audit write for a batch (measured together) | 13,805 |
| Calls in batches on one gRPC stream | 13,165 |
| Log truncation no longer waits for the apply tasks of all groups; also the first admission control | 15,770 |
| 64 MiB of read keys in two generations, instead of 512 KiB for each group | 17,826 |
| A leader's read needs no lookup of its slot | 18,423 |

The stream cut gRPC's share of the profile and at first gained nothing. A quarter of the CPU was idle, and the p99 was a second. I blamed
Pebble's write stalls. But nine nodes were no faster than three (8,679 and 8,759), which points to one shard: in a closed loop the requests
collect at the busiest one, whose apply task every truncation of any group interrupted.

### What did not help

| Attempt | Without | With | Kept |
|---|---|---|---|
| Twice the Pebble cache and memtables, 4 KiB blocks | 18,423 | 18,540 | No |
| `GOGC=300` | 18,423 | 18,438 | No |
| A pool of goroutines with grown stacks (4% of the profile) | 20,424 | 20,889 | No |
| That, and a pause of 0.5 ms between batches of calls | 20,889 | 18,911 | No |
| Read hints: built in `8890115`, removed in `a20dc4f` | 20,424; one shard 7,873 | 19,994; 7,369 | No |
| Three replicas instead of five: five nodes; nine nodes | 20,889; 29,926 | 24,911; 35,317 | No |

With read hints the leader puts the lease and name records that it has read into the log entry, and a replica that knows of no later write
uses them instead of reading. Pebble reads fell from 26% to 13% of the CPU. Decoding, writing and compacting the longer entries took that
back. They may pay when reads reach the disk, which I did not measure.

Three replicas are a fifth faster and survive one failure instead of two. The hub already has four times the rate that the headroom
needs, so the second failure is worth more.

### Result

3,000 requests in progress, 20 s, the release `9ecbe1b` and `81f90de` alternating. No run had a wrong grant, a refusal or a retry.

| Nodes | Before | After | p99 before, ms | p99 after, ms |
|---|---|---|---|---|
| 3 | 9,529, 9,056, 9,729 | 21,024, 19,753, 21,354 | 1,206 to 1,440 | 399 to 466 |
| 5 | 10,173, 10,277, 10,764 | 23,249, 22,045, 24,964 | 915 to 1,167 | 399 to 508 |
| 9 | 12,360, 12,695, 14,037 | 29,926, 29,207, 30,524 | 1,240 to 1,522 | 313 to 487 |

## What remains

A grant costs about 245 µs on each of five nodes, twice the budget. The profile is flat: Pebble reads 26%, protobuf 14%, flushes and
compactions 10%, system calls 9%. About a third is spent outside the replicas, on requests, forwarding and routing.

Nine nodes give 1.4 times the rate of three. Five replicas instead of three cap the ratio near 2.2. The rest is imbalance: one node ran at
5.3 cores while others ran at 3.7, and placement ignores load. The generator's machine was two-thirds busy too. Only fewer replicas that apply entries,
such as two of five that keep only the log, would change the slope.

The benchmark flatters the hub in two ways. Its 100,000 files fit in Pebble's cache, and a release one second after its grant finds its keys
cached, where a filer returns a lease after minutes. One run with a million files gave 24,400 a second on five nodes, but it used no file twice and so had no recalls.
