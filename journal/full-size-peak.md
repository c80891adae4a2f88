# The peak at full size: where the time goes

This supersedes the figures of [the ten-minute peak](ten-minute-peak.md). [Benchmarks](../docs/benchmarks.md#forty-offices-over-smb) has the commands and machines.

## Questions for separate machines

Forty offices with Samba, real TCP and 117 GB of files overload one machine with 32 cores and do not fit on its disk.

1. Is the p99 open wait of the whole firm, with 1% loss and all disturbances, within 1.1 times the ideal plus one round trip? Where does the rest go?
2. Does that ratio hold for 200 offices, with caches below the working set?
3. At what load, and in which component, do 400 offices saturate, and do they recover?

## The table

Forty offices, 30,000 write-opens and 30,000 reads in ten minutes; `14a185cb`, seed 94, 68 machines with 282 cores. The benchmark prints all of these figures.

| Phase, seconds | Half of the machines | 90% | The last | Limit | Why the last was last |
|---|---|---|---|---|---|
| Seeding 117 GB | 150 | 194 | 214 | Not a target | More work: an importer had 6 GB, and the median office 2 |
| The peak | 600 | 601 | 651 | 600, the schedule | More work: the busiest office's downlink was full, and its largest file goes last |
| Committing the remaining saves | 0.3 | 0.4 | 101 | Its bytes at the link's rate | More work: 6 GB of large files cannot cross 50 Mbit/s in ten minutes |
| Reading back 9,214 saved files | 44 | 85 | 108 | Not a target | Not traced; the same office as above |

The limit of an open is the [ideal](peak-ideal.md) of the run's own schedule: the fewest round trips, and a downlink without headers or loss that serves the shortest remaining file first.

| Milliseconds | Typical | p99 | Its limit | Over the limit |
|---|---|---|---|---|
| Write-open to the last byte | 40 | 2,415 | 2,639; prefetch can beat it | 0.92 |
| Its wait, which excludes the link time of unseen bytes | 35 | 1,036 | 549; 707 with a round trip for the loss | 1.88; 1.46 |
| The same, in offices and periods without a disturbance | 30 | 782 | | |
| Save with a standby | 81 | 960 | Not measured on these machines | |
| Save without a standby, at 30 ms | 1,664 | 9,040 | | |

| Mean milliseconds of a write-open | Open call | Link carries other bytes | Link below its rate | Link idle | Headers | Own bytes | CPU, SMB and disk |
|---|---|---|---|---|---|---|---|
| Typical: p45 to p55 | 18 | 0 | 0 | 0 | 0 | 1 | 19 |
| The slowest 1% | 476 | 5,040 | 351 | 146 | 87 | 2,428 | 59 |

| Share of the peak: median (maximum) | 9 hub machines | 50 office machines |
|---|---|---|
| Computing, with the emulator, clients and tunnels | 34% | 15% |
| Withheld by the host (steal time) | 16% (48) | 12% (56) |
| Disk busy | 9% (22) | 4% (24) |
| Sending, and receiving | 116 and 121 Mbit/s | 5% (91) and 32% (100) of the link |
| Idle, waiting for the next scheduled open or for the link | 51% | 73% |

Of the slowest 300 write-opens, 233 waited mostly for other bytes on their downlink, 50 for the open call, and 12 for CPU and SMB. 168 were in two offices: the busiest, whose downlink was full and which lost a filer,
and the one that uploads 6 GB at 250 ms. The offices that were worst for their load had the machines with the most steal time, in each run.

## Three runs

| Code, seed | p99 wait | Ideal plus a round trip | Median excess of a download of 0.3 to 1.5 MB beyond 180 ms | Median steal: hub, offices |
|---|---|---|---|---|
| `9fec5a0e`, 91, with a download of 2 GB | 1,355 | 690 | 349 | 9%, 8% |
| About `9ee0d7fd`, 91: [datagrams](datagram-downloads.md), [more prefetch](prefetch-accuracy.md), [the hub's priorities](hub-knee.md) | 1,285 | 690 | 102 | 16%, 14% |
| `14a185cb`, 94: also the two fixes below | 1,036 | 707 | 109 | 16%, 12% |

Each is one run, so the middle column cannot be divided among the changes. From the first trace I had predicted 863 ms for parity and prefetch together.

The second run gained almost nothing at p99, although its last four minutes were at 570 to 840 ms. One hub node had 70% steal time for three minutes, and 58 opens of small files then waited 1 to 20 s on an idle link.
That node queued prefetch behind awaited requests, as designed, and exposed two priority inversions in the filer (`ae8fac94`):

| Inversion | In simulated time | Fix |
|---|---|---|
| The grants of prefetch that waited at the hub filled the pacer's window, so a reader got none | 18 s, then under 0.5 | The hub's heartbeat, now after 100 ms, takes such a download out of the window |
| A reader joined a prefetch whose grants had all been sent, so the hub never learned of it | 17 s, then under 1 | The filer answers a heartbeat with the new priority |

Idle links were the largest part of 44 of the slowest 300 opens before, and of 3 after. No hub node had that much steal time in the third run.

## What stands in the way

- **The target leaves no room for a real link.** In the ideal itself 235 write-opens wait over 760 ms, and the p99 allows 300. We had 522. Headers, parity and repairs take 5 to 7% of a link,
  and [each point costs 5% of the p99](download-priority.md#what-matters-by-a-queueing-model), because the two busiest downlinks are nearly full. Prefetch cannot help a full link.
- **The open call** of a first open took a median of 91 ms beyond its round trip, and 262 ms at p90. The pacer keeps a longer queue under jitter, and the hub's machines lost a sixth of their time. I did not separate the two.
- **A slow hub node keeps its share.** Filers leave only a silent one. Not built: a node that reports its own scheduling delay, so that connections and leaders move. In a general overload all nodes would report it, which is how the run below collapsed.
- **Saves** take 59 ms for a small file on these machines. Their p99 follows the steal time and the [filer's cost](filer-cost.md).

## Two hundred offices

All three runs have 250 write-opens a second of 1 MB. A mean of 4 MB needs more bucket and hub network than these machines have. The tree was not padded to 50 million files.

| Code, length, caches | p50 and p99 wait; the ideal plus a round trip is 0.57 s | Downloaded, and unseen bytes | Wrong refusals, failed operations | Median steal: hub, offices |
|---|---|---|---|---|
| `a1fef8eb`, 10 min, 75% of the working set | 0.12 and 1.8 s from minute 1 until a hub node died; then over 1% failed | 205 and 44 GB | 1,439, 1,655 | 5%, 3% |
| `1e036e20`, 5 min, 75% | 0.22 and 31 s | 104 and 23 GB | 89, 115 | 12%, 13% |
| `1e036e20`, 5 min, 9 GiB | 0.03 and 2.4 s | 59 and 23 GB | 0, 0 | 15%, 11% |

None lost a save. In the last, half of the offices finished after 299.8 s and 90% after 300.6 s; the last was the head office, after about 304 s.

**Small caches saturate the hub's network.** I took the extra bytes for prefetch, but most were first opens of an office's own files. The workload opens every file, so each miss evicts one that is still to be opened,
and their miss rate rose from 9 to 99% in six minutes. Each hub machine's tunnel saturates at about 80 MB/s.

**The first run collapsed** when a hub node died. Its connections all moved to one neighbor, whose packets were then late. The others reported that node as lost, every filer left it at once, and the load moved on.
That lasted until the schedule ended. [The hub's knee](hub-knee.md) has the fixes. The run also reported 7 corrupt reads, whose texts were lost; [those that could be reproduced](failed-saves-in-a-peak.md) were the benchmark's error.
It left 33 conflict copies, which match the failed saves in the log of the office without a standby.

**The fixes did not make the overload harmless.** The second run had far fewer errors, but was slower even before its failures: 2.6 to 54 s at p99 in its first half. Its hosts were busier, so I cannot tell
how much of that is the hub's new limit on its egress, or the datagrams, which ignore a loss below 10%. That comparison, on equal machines, is the next experiment.

**With large caches** 322 of the slowest 749 opens began in the first 15 s, and waited on an idle link. I infer that 200 offices which start to prefetch at once saturate the hub until their throttles react.
82 were in the head office's failover, where Samba forks its 2,000 processes one after another. Each later tenth of the run had a p99 of 0.7 to 3.7 s.

## Four hundred offices at ten times the load

`ae8fac94` ran 500 write-opens a second of 80 kB for a minute, with eight offices on each machine of 4 cores. The p99 wait was 5.8 s, and 5 write-opens were wrongly refused, for files whose holders I take to have been starved.
The last open ended 17 s after the schedule, and nothing was lost.

The filers' machines saturated first: a median of 70% busy, and 95% at p90. By machine the p99 was 0.4 to 25.8 s, with a median of 0.9. The hub used 22 of its 54 cores, or 5.5% of a core for each office.
Each office spent about 0.28 cores on an average of 1.25 write-opens a second, since it applies every change of the firm. That feed was 9 of the 10 GB downloaded, and grows with offices times saves.
[Subscriptions](feed-subscriptions.md) would remove it, but made first opens slower. The hub's own knee was therefore not reached here; [smaller runs](hub-knee.md) show it.
