# On a saturated hub node, leases go first at the processor, the bucket and the network

This supersedes the open ends of [load saturation](load-saturation.md) and [hub admission](hub-admission.md), and the verdict on encoding in [feed subscriptions](feed-subscriptions.md).

Unless a row says otherwise, each figure is one run on a 32-core machine with a load average of 100 to 1,000. Counts are reliable there, and times are not.

## What the hub spends

| Unit | Cost, summed over three nodes | From |
|---|---|---|
| No office | About 0.37 cores | `grants --rate 1` with 40 and 400 offices: 0.39 and 0.56 to 0.61 cores. A further run with 40 had 0.95, and was still writing 18 MB/s after its set-up |
| An idle office | 0.06% of a core, 1.2 MB | The same. It has 32 polls for recalls, but not a pair's 38 other connections |
| A grant and its release | 3 to 4 ms at 1,000 a second | Mostly wake-ups and system calls, which batching removes as the load rises |
| A commit | 1 to 3 ms more | The same with `--commit-percent 100` |
| An entry of the feed, for each office | 0.55 µs to encode, and 320 bytes | 400 offices, 790 commits a second |
| A downloaded byte | 7.5 ns | [Bulk transfers](../docs/benchmarks.md#bulk-transfers); not measured again |
| A write-open of the peak, at saturation | 6 ms | Three cores completed 5,000 in 10 to 12 s, on an idle machine |

A write-open of the peak causes 2.3 commits and 3.7 log entries, because owner files are created, announced and deleted. With 20 µs for each of their 11 applications, 10 µs for each of
about 25 messages, and the file's bytes, my estimate of the floor is 0.6 ms. **The hub is ten times above it.** The profile is flat: applying entries takes 20%, garbage collection 7 to 18%,
gRPC's reads and writes 17%, and the growth of new goroutines' stacks 4 to 6%. A profile of 200 offices on separate machines had nothing above 12%. The next large step is fewer commits for owner files.

## What grew with offices times commits

| Finding | Change | Effect |
|---|---|---|
| With SMB, each office asks twice a second for the path of a changed directory. Each request asked all 16 shards at each of about six levels. | A node finds paths in rounds, and first asks the shard that had each link last time (`090d96b2`). | 424 requests a second for 42 lookups. By calculation there were 4,000, and 40,000 with 200 offices. |
| Each first write-open lists its directory's locks, which read all 25,000 leases of a cut-off office. | It reads that directory's (`090d96b2`). | It had been 7% of a node's profile. |
| Each entry was encoded for each office. | Once (`557e79c1`). | 2.7 to 0.55 µs; 4.5 to 3.9 cores with 400 offices and 800 commits a second. |

My first profiles used the mounts, and so missed the paths. They showed in a profile of a run on separate machines.
The scan for lost directories also started at 131,000 reads a second after an election, by calculation. It is now eight times slower.

## The bucket

`morning-peak --offices 8 --opens 300 --duration 25s --mean-size 2MB --up-flag=--hubs=5`, counted by `slow-bucket`, read 1.53 bytes for each byte that offices received. Each batch went to another
node, which read the pack's start with its index. All offices now rank the nodes alike for a pack, among their idle connections, and say when they continue a pack: **1.04** (`24dd6648`).
Requests fell only from 1,500 to 1,350. About 570 are indexes, which then took 48 kB each and now take 16 (`1cbbcb4f`). One very popular pack now loads one node.

A bucket with a saturated network refuses nothing, so each node kept 64 background requests in progress, and an awaited read got an equal share. Their number now follows the latency.
With `slow-bucket --delay 10ms --megabits 100` and `--opens 600 --duration 30s --mean-size 1MB`, both changes together:

| | Read from the bucket | p99 open wait | p99 of read-only opens | The last open ends after the schedule |
|---|---|---|---|---|
| Before | 438 MB | 12.9 s | 6.5 s | 5.3 s |
| After | 357 MB | 3.7 s | 4.0 s | 0.9 s |

The bucket was still busy for 95% of that run.

## The processors

Go's scheduler has no priorities. A `cpugate.Gate` lets deferrable work pass one at a time, each after the run queue has turned over, and never waits while a processor is idle.
`morning-peak --offices 40 --opens 5000 --duration 8s --mean-size 80kB --users 100 --seed 61` ran on an idle machine, with `GOMAXPROCS` of three hub nodes set to 1 after seeding.
Rows 1 and 2 alternated, and so did 3 and 4. The first run of rows 1 and 3 was the machine's first, which is always slow.

| Deferred | p99 open wait, s | Median first open, ms | p99 of read-only opens, ms |
|---|---|---|---|
| Nothing, and none of the changes above | 4.7, 1.8, 1.7 | 1,795, 920, 715 | 745, 441, 396 |
| Handshakes, the feed, and all chunks (`0d625410`) | 1.5, 1.5, 2.0 | 700, 626, 747 | 859, 732, 1,406 |
| Not the chunks that a user awaits (`aa0f11f9`) | 3.2, 1.4, 1.4 | 1,235, 690, 617 | 1,115, 500, 366 |
| **Also the commits that nobody awaits** (`1a59cbc9`) | 1.0, 1.2, 1.3 | 475, 498, 592 | 353, 334, 412 |

No run had a violation or a failover. In the last row the last open ended 1.9 to 4.0 s after the schedule, and all saves were committed 1.4 s later.
With a third of a core for each node, before the last two rows, the last open ended 22 s late. There was no violation, but 300 connections were replaced.
The gain is smaller than I expected: requests for leases and the application of entries fill the run queue by themselves, and a grant is scheduled about 15 times.

A cluster of 40 offices could not start on the loaded machine at all. Each of a pair's 40 connections began a handshake every second and gave each 5 s, so a slow path got five times the work
and completed none: 15,000 sockets for 3,300. An unneeded connection now has one handshake in progress, and a needed one five. A saturated node refuses those that wait for 2 s.
The cluster then started, but the load average had also fallen from 700 to 400, and the slow part had been the link emulator.

## The network

200 offices on separate machines saturated the hub nodes' networks at about 80 MB/s each, and collapsed when one node died. Raft waited behind downloads, the nodes reported each other lost,
and every filer then replaced its connections to that node, all with the next node of the list. Connections never went back, so one node carried an eighth of its share.

I reproduced it with five hub nodes in network namespaces, each behind a queue of 18 Mbit/s and 1.5 s from the start of the peak:
`failover --victim hub --offices 16 --opens 1100 --duration 35s --mean-size 700kB --users 30 --seed 5 --machines FILE`. The real failure accounts for 4 elections.

| | Elections | Wrong refusals | Median first open | The last open ends |
|---|---|---|---|---|
| Before | 44 | 64 | 4.8 s | 64 s |
| Idle bulk connections are probed instead of replaced, spread over all other nodes, and return (`5f612430`); two runs | 47, 52 | 83, 78 | 4.2, 9.4 s | 52, 79 s |
| A limit on a node's downloads, which falls by 30% for as long as the queue to all its peers exceeds 60 ms | 4 | 0 | 5.2 s | 84 s |
| It falls by 20%, while that queue grows | 8 | 13 | 3.0 s | 66 s |
| At most once in 700 ms unless the queue doubles, and it rises half as fast | 9 | 28 | 2.3 s | 53 s |
| **It is at least 1 MiB/s, and rises faster after 2 s** (`98a7db6c`) | 16 | 0 | 3.8 s | 60 s |

The second row halved the replaced connections and cured nothing else. The first limit fell to a quarter of the link, because TCP's average round trip lags by a second.
The last row keeps one late acknowledgement from slowing an unloaded node for long. One run each cannot rank the last three.

**Overload can still refuse an open wrongly.** Those that were listed began within 5.3 s of the fall of the rate. I infer that the bytes which sockets take before the first feedback silence the hub for over 3 s.
The limit uses about 80% of a saturated link, has no classes, and covers neither the feed nor writes to the bucket. A hub of one node has no signal. It has not run on separate machines.

A read also failed after 4 s of silence from a hub that was only slow. It now waits 30 s while the control connection works.

## Queues

Unsent responses were already bounded in bytes. Commits in progress were bounded only in number for each office, and now share 512 MiB (`375ca049`). Other requests are still bounded only in number.

## 250 million files

`leasefs-scale fill --entries 1500000` on one node, once each:

| For each entry | `c2f7336e` | With usage counters and the activity index |
|---|---|---|
| The hub's CPU time | 451 µs | 438 µs |
| Keys and values, without the feed and the archive's ring | 665 B | 669 B |
| Database, before compaction | 1,075 B | 1,080 B |
| Archive | 375 B | 375 B |

So the [sizes measured with 50 million](large-namespace.md#sizes) stand. These entries have one version each, and were imported, not saved by an office.

## Not built

| Option | Why not |
|---|---|
| One poll for the recalls of all shards | 400 offices renew their 12,800 polls 256 times a second. Scanning their stacks was 8% of the profile. |
| A larger heap between collections | At most 9%, for half as much memory again. `GOGC` sets it. |
| A larger cache of chunks | Unseen files are read once, and a save is prefetched within seconds. |
| Refusing downloads | To the application a refused read is an error, and waiting at the filer costs the hub nothing. |
