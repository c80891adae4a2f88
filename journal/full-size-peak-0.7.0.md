# The peak at full size in 0.7.0: where the time goes

This supersedes the figures of [the peak at full size](full-size-peak.md). [Benchmarks](../docs/benchmarks.md#forty-offices-over-smb) has the commands and machines.

## Questions for separate machines

One machine with 32 cores cannot hold 200 or 400 offices at their load, nor the 127 GB of 40 offices with files of 4 MB. Since [the last such runs](full-size-peak.md), the feed, the hub's cost of an open,
the start of prefetch and the treatment of late nodes have changed.

1. Is the p99 open wait of 200 offices within 0.75 s, and do the head office's 2,000 connections return within 5 s?
2. With caches of 75% of the working set, are opens still wrongly refused, and how far is the wait from what the misses force?
3. Do 400 offices at ten times the load stay within 0.75 s without a refusal? How does `c23f99d5` do on the same machines?
4. Do 40 offices stay within 0.78 s, and their saves within 0.3 s, when an office returns from a real outage of 20 minutes?

## The answers

| p99, seconds | Before | Now | Limit | Target | Result |
|---|---|---|---|---|---|
| Open wait, 40 offices, with an outage of 20 min 16 s | 1.04 | 0.62 | 0.48 | 0.78 | Met |
| Save with a standby, in that run | 0.96 | 0.46 | 0.19 | 0.3 | **Missed:** [the bytes of large files](#saves) |
| Open wait, 200 offices | 2.4 | 0.62 | 0.37 | 0.75 | Met |
| The same with small caches | 31; 89 wrong refusals | 1.98; none | 0.79 | 1.58; none | **Wait missed:** [its last 45 s](#small-caches) |
| Open wait, 400 offices, four runs | 5.8; 5 wrong refusals | 0.84 to 1.42; none | 0.38 | 0.75; none | **Wait missed:** [saturated filers](#four-hundred-offices-at-ten-times-the-load) |
| The last of 2,000 returning connections, two runs | 22 | 15.2, 13.8 | 10.8 | 5 | **Missed:** [Samba's forks](#returning-connections) |

**The first two columns are not a comparison of the code.** The earlier hosts withheld a median of 11 to 16% of the CPU time, and these 1 to 9%. Only the 400 offices ran with both commits on the same machines,
and there `c23f99d5` is as fast as today's code. The other rows are one run each.

The runs took 537 core-hours. Fixes landed meanwhile, so 200 offices ran at `27d0d1a0`, small caches at `0834b514`, and the others at `e02ab57f`. In the run with small caches, three offices still had `27d0d1a0`.
Every run that reached its peak read back all saved files. None had a lost save, a double grant, a stale write-open, a wrong byte, a conflict copy, a failed operation or a crash.
Traffic between machines went through tunnels that use their cores, and the processors differed by up to two times.

## The table

The column of 400 offices is the third run of `e02ab57f`.

| Seconds until half, 90% and all of the offices or machines had finished | 40 offices | 200 | 200, small caches | 400 | Why the last was last |
|---|---|---|---|---|---|
| Seeding, before its commits | 116, 156, 193 | 3, 7, 173 | 2, 6, 150 | 2, 3, 34 | More work: an importer, with 5.9, 3.7, 3.7 and 0.5 GB |
| The peak; its limit is the schedule of 600, 300, 300 and 60 s | 600, 600, 610 | 300, 301, 301 | 300, 301, 323 | 60, 60, 68 | A late open of 86 MB; the schedule; a late open of 190 MB; a saturated machine |
| Committing the remaining saves | 0.3, 0.4, 60 | 0.4, 0.5, 1.5 | 0.4, 0.5, 0.9 | 0.5, 0.5, 0.5 | More work: the 6 GB of large files |
| Reading back 9,232, 16,982, 16,982 and 7,751 files | 37, 77, 98 | 42, 54, 60 | 37, 44, 50 | 2.0, 2.3, 2.5 | Not traced |

The limit of an open is the [ideal](peak-ideal.md) of the run's own schedule.

| Milliseconds | 40 offices | 200 | 200, small caches | 400 |
|---|---|---|---|---|
| Wait of a write-open: median, p99, p99.9 | 19, 616, 4,208 | 15, 618, 4,228 | 96, 1,977, 6,483 | 14, 1,114, 4,331 |
| The limit of its p99, and the ratio | 475; 1.30 | 375; 1.65 | 793; 2.5 | 381; 2.9 |
| To the last byte, p99 (ideal) | 2,005 (2,517) | 875 (611) | 2,214 | |
| Save with a standby: median, p99 | 48, 456 | 45, 402 | 45, 353 | 26, 1,931 |
| Save in the office that has lost a filer: median, p99 | 711, 3,824 | 566, 5,449 | 692, **18,832** | |

| Mean milliseconds of a write-open | Open call | Link carries other bytes | Link below its rate | Link idle | Headers | Own bytes | CPU, SMB and disk |
|---|---|---|---|---|---|---|---|
| 40 offices: p45 to p55 | 8 | 0 | 0 | 0 | 0 | 1 | 12 |
| The slowest 1% | 268 | 1,966 | 80 | 19 | 106 | 2,955 | 24 |
| 200: p45 to p55 | 9 | 0 | 0 | 0 | 0 | 0 | 7 |
| The slowest 1% | 1,727 | 61 | 28 | 31 | 7 | 205 | 18 |
| Small caches: p45 to p55; the last column includes the download of an evicted file | 56 | 0 | 0 | 0 | 1 | 15 | 41 |
| The slowest 1% | 1,344 | 266 | 60 | 26 | 7 | 204 | 2,360 |
| 400: p45 to p55 | 12 | 0 | 0 | 0 | 0 | 0 | 2 |
| The slowest 1% | 2,033 | 3 | 8 | 66 | 0 | 4 | 294 |

| Percent of the peak: median (maximum) machine | 40 offices | 200 | 200, small caches | 400 |
|---|---|---|---|---|
| Hub: computing, with the tunnels | 30 | 48 | 52 | 65 |
| Withheld by the host (steal time) | 9 (24) | 5 (15) | 2 (8) | 4 (24) |
| Disk busy | 6 (10) | 12 (14) | 10 (12) | 12 (16) |
| Sent and received, Mbit/s | 121, 127 | 220, 179 | 337, 349 | 160, 81 |
| Offices: computing, with the emulator, clients and tunnels | 16 | 27 | 30 | 63 |
| Withheld by the host | 3 (17) | 3 (51) | 2 (47) | 1 (13) |
| Disk busy | 2 (9) | 3 (15) | 3 (12) | 8 (16) |
| Downlink busy | 31 (90) | 12 (41) | 21 (87) | 4 |
| Some task waits for a processor | 7 (22) | 19 (50) | 21 (46) | 54 (91) |

For the rest of the time the machines waited for the next scheduled open, or for the link.

## Forty offices

226 write-opens waited over 750 ms, and 197 do in the ideal. Of the slowest 300, 230 waited mostly for other bytes on their downlink, and 129 were in the two busiest offices.
The first two minutes had 124 of them; each half minute after the sixth minute had a p99 of 0.44 to 0.52 s. Only 19 were within 15 s of the office's return or of a failure.
The open call of a first open took about 43 ms beyond its round trip, against 91 before.

### Saves

The save at p99 writes 34 MB. Default Samba took 185 ms for that on an idle machine of the same size, and 6 ms for 50 kB, which gives the schedule a p99 of 186 ms. A pair on that machine took 248 and 27 ms.

Of the slowest 85 saves with a standby, 78 wrote over 10 MB, and the writes took most of their time. 58 were in the five offices whose filers had separate machines. A large save took 17 to 25 ms for each MB there, and 8 where the pair shared a machine.
The other 35 offices had a p99 of 340 ms. So what stands in the way is the LAN: the client sends one write at a time, and each waits for the standby. 20 ms for each MB is 400 Mbit/s, about what a machine's tunnel carries.

## Two hundred offices

**The herd at the start is gone.** 23 of the slowest 750 opens began in the first 15 s, against 322. The hub node's failure has 13, and the head office's failover 91.

**490 of them are in two episodes** of 11 and 13 s without any injected fault, and the p99 of the rest is 0.48 s. In both, the median office's download rose from 2 to 12 Mbit/s, and that of the bucket did not rise.
Hub nodes reported each other as unreachable, and filers left healthy nodes. The episodes began 5 minutes after the filers had started, and 5 minutes after the links were set, which resets their connections.

That is `minWarmUpInterval` in `net/bulk/warmup.go`. I infer that a window never stays warm under 1% loss, so each of 16 connections downloads its padding again, up to three times 1.9 MB, in all offices at once.
The hub's [limit](hub-egress.md) did not prevent the queue. The benchmark aligns the offices, and a hub node's restart would align a part of them. **Not tried:** a random pause, which would also confirm the cause.

### Small caches

Each office's cache was 75% of the bytes of the files that it opens, from 0.2 to 1.7 GB. For the limit I replayed the schedule in the ideal's model, with such caches and a hub that sends 3.2 Gbit/s. A second download of a file counts as wait.

| Eviction | Downloads, GB | In the last minute, Gbit/s | p99 wait, s |
|---|---|---|---|
| None | 22 | 0.5 | 0.37 |
| The file that is needed last, which no filer can know | 24 | 0.7 | 0.39 |
| **The least recently used,** from a random 75% of the office's own files | 49 | 1.8 | 0.79 |
| The run | 93; 51 with large caches | | 1.98 |

The hub's rate does not change the model's result. The run downloaded nearly twice the model's bytes; 28 GB of that were there with large caches too, as feed, padding, headers and unread prefetch. I did not divide the rest.

The p99 was 0.8 to 1.3 s in the first 105 s, and 1.43 s for the first 255 s, which meets the target. The last 45 s had 372 of the slowest 750 opens, with 2.3 to 4.6 s. By then only eight nodes served the most misses,
and the padding was due again, as I had predicted from the first run. Its earlier repetition, at 103 s, is not clearly visible. The slowest open waited 46 s.
Saves of the head office, which had no standby, took up to 24 s.

### Returning connections

Half had returned after 7.5 and 6.6 s. `BenchmarkSimultaneousLogons`, with Samba on a plain directory, later took 9.8 and 9.6 s on the same machine, of which the parent's forks were 9.4 and 9.3.
With 1.1 s for the takeover, the limit is 10.8 s, and the runs took 1.4 and 1.3 times that. The pair's other machine needed 5.2 and 5.9 s. So 5 s needs [several parents](returning-connections.md#the-parent-loads-the-modules) on both.

## Four hundred offices at ten times the load

The runs are in their order. Forty offices seeded or ran on other machines at the same time.

| Commit | p50 and p99 wait, ms | p99 on machines under 70%, 70 to 85% and over 85% busy (their number) | p99 save, s | Downloaded, GB | Median primary, % of a core | Steal: hub, offices; median (maximum) |
|---|---|---|---|---|---|---|
| `e02ab57f` | 16, 1,419 | 609 (65), 962 (25), 4,975 (10) | 2.8 | 7.2 | 17.8 | 2 (35), 2 (39) |
| `c23f99d5` | 23, 1,224 | 519 (49), 842 (35), 2,112 (16) | 2.5 | 10.3 | 19.7 | 2 (36), 2 (29) |
| `e02ab57f` | 15, 1,181 | 501 (67), 907 (23), 5,679 (10) | 2.1 | 6.5 | 17.9 | 2 (25), 1 (34) |
| `c23f99d5` | 15, 974 | 485 (58), 598 (34), 6,303 (8) | 1.9 | 10.2 | 19.2 | 3 (27), 1 (30) |
| `e02ab57f` | 14, 1,114 | 534 (67), 838 (27), 4,892 (6) | 1.9 | 6.4 | 18.0 | 4 (24), 1 (13) |
| `c23f99d5`; **one wrong refusal** | 17, 1,159 | 549 (48), 759 (40), 6,787 (12) | 2.2 | 10.2 | 19.3 | 2 (23), 1 (18) |
| Both, with the slowest machine's offices beside the importer | [The seeding failed](bugs/parallel-mkdir-gives-estale.md) | | | | | |
| `e02ab57f`, with those offices and the importer exchanged | 14, 838 | 471 (73), 771 (23), 2,870 (4) | 1.3 | 6.0 | 16.2 | 2 (21), 2 (17) |
| `c23f99d5`, likewise | 21, 1,532 | 614 (57), 863 (30), 5,668 (13) | 4.6 | 9.9 | 15.4 | 3 (13), 2 (15) |

The medians of the p99 are 1.15 s now and 1.19 s before, so **the changes gain nothing measurable at p99 here.** They save 36% of the downloaded bytes, and the median office machine is 64% busy instead of 69%. The hub uses 22 to 24 cores, against 21 to 22.

**What stands in the way is the filers' CPU time.** A pair uses a quarter of a core, even with few opens of its own, and here had half a core to share with its clients, emulator and tunnel. Where the machine stayed under 70%, the target is met in every run.
In seven of the eight runs, one machine's four offices had over half of the slowest opens, and a median save took up to 10 s there. I took that machine for a slow one, but the same offices also saturated a second machine, although eight offices have more opens than their busiest.
Either both machines are slow, or something in those offices' work is expensive; I did not profile them. In one primary with few opens, [applying the feed](feed-cost.md) was 24% of the samples, and no other part was large.
