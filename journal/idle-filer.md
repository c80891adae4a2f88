# The cost of an idle filer

## Problem

The target is under 1% of a core and 60 MB. An idle primary used 1.3 to 1.8% of a core, and kept 200 MB of private
memory after a 400 MB save. All figures here come from one 32-core machine with a load average of 150 to 250, which
inflates CPU time; variants ran side by side.

## CPU

An idle process does almost no work in any one wake-up, so I counted wake-ups in an execution trace instead of
reading a CPU profile. Each second the primary made 5 pair heartbeats and 4.5 hub calls, 3.2 of them renewals of 48 long
polls. It received a second, needless answer to each pair heartbeat, because the server took any bytes after 150 ms
of silence for a probe. And its long polls counted as calls in progress, so it probed the hub every 200 ms.

| Change | Primary | Standby |
|---|---|---|
| Before | 1.30% | 0.56% |
| No extra answer; probe every 500 ms while all calls are long polls | 1.16% | 0.54% |
| Also long polls of 50 s instead of 15 s | 1.02% | 0.54% |

A later run at a load average of 225 gave 1.14% and 0.58%. So the primary still misses the target on the test machine.
The figures include the local cluster's status request each second. What remains is mostly the pair's heartbeat, which
cannot be much rarer: a silent failure already takes 2.9 s to repair at a 250 ms round trip. Not probing at all during
long polls would save more, but would delay a recall by up to a second when a hub node falls silent.

## Memory

I expected garbage. It was live: 15.6 MB in free lists and 11 MB in compressors after one save, and 75 MB in
compressors once deltas had been made. The runtime keeps twice the live heap, and forces a collection only every two
minutes. A filer now notices an interval of 15 s with little allocation after a busy one, empties both, and returns the
free heap.

| Private memory | Fresh | After a 400 MB save, a tree copy and an edit | After the release |
|---|---|---|---|
| Primary | 12 MB | 200 to 250 MB | 50 MB |
| Standby | 10 MB | 44 MB | 22 MB |

The resident size is 35 MB more, which is the program's file, shared and reclaimable. The metadata store's block cache
(64 MB) and memory tables are not released, so a filer with a large catalog idles above the target.

## The hub's cost per office

Three hub nodes together used 13% of a core with one idle office and 47% with 21: 1.7% per office. Each heartbeat
renews 16 shards, and each shard confirms its leadership with a quorum. Concurrent confirmations share a round, so
the cost per office should fall with their number. An idle office sends 550 and receives 660 bytes a second. Each commit in a
directory costs every other office 383 bytes down and 88 up.

## Second round

On one-core machines of their own, 35 s after a peak, primaries used 1.15% of a core and 77 MB of private memory. The transport's new mirrors
then took the figure to 1.9% on the shared machine, because they copied every heartbeat twice for ten minutes after any loss.

An idle primary made 230 context switches a second for about 20 events, so the cost is the runtime's waking and parking of threads. Each
row is a side-by-side run on the loaded 32-core machine, whose level drifts, so compare only within a row.

| Change | Primary, before and after |
|---|---|
| The clock through a raw system call | 1.34%, 1.25% |
| `GOMAXPROCS=1` (not kept: it would have to be undone at the first request) | 1.34%, 0.87% |
| The raw call, pair heartbeats of 480 ms after 30 idle seconds, and no Pebble disk timers, against `9ecbe1b`; six runs | 1.27 to 1.62%, 0.88 to 1.16% |
| The local cluster asks a quiet primary for its status every 10 s. This removes measuring overhead, not product cost. | 1.04 to 1.16%, 1.03 to 1.10% |

Mirrors now close after two minutes without work. The slower heartbeat adds up to 0.56 s to the failover of an idle office.

For memory, the filer's memtables went from 16 to 4 MB, the block cache is evicted with the other buffers, and a regular expression with `{0,255}` over Unicode
classes, which took 4 MB in every process, became a length check. With `GOMAXPROCS=4`, 170 s after the work:

| Primary | CPU | Private | Resident |
|---|---|---|---|
| Fresh | 1.03 to 1.10% | 15 MB | 45 MB |
| After 300 write-opens in two offices | 1.00 to 1.05% | 38 MB | 70 MB |
| After 1,500, before the last two changes | 1.3% | 64 MB | 95 MB |

The standby uses 0.5% and 50 to 60 MB. So CPU time fell by 30% and sits at the target, not under it, and a primary that has worked stays above 60 MB: 31 MB is the
program's file, and the rest is the memtables, one 1 MB buffer per FUSE reader, and a fragmented heap.

## Many idle leases

`leasefs-bench idle-leases --leases 100000`, one run on a busy machine: the primary had 335 MB and used 4.4% of a core two minutes after the commits. Half of that time was the one sweep that looks up each newly idle name.
It held the mutex for 1.3 s in one piece, so every open waited for it. The sweep now makes steps of 128 lookups, 10 ms apart (`TestSweepReturnsManyAbsentNamesInSteps`). That saves no CPU time.

I expected the lease table to dominate the live heap of 166 MB. It had 29 MB. The nodes of the 34,000 files that the kernel still knew had about 65 MB, and the store's cache and the chunk index most of the rest. None of that was reduced.
