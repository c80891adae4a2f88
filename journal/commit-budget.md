# One budget for the commits of a backlog

## Problem

The [limit on commits in flight](commit-concurrency.md) counted only file contents, from 8 to 64 KiB a group, and new directories were exempt. Nothing paces the control connection, so a backlog of directories,
of named streams, or of small files on a slow link [cut off its own office](bugs/backlog-cuts-off-its-office.md). Groups also started in the order of arrival.

## Control bytes

Each group counts its encoded mutations and 512 bytes a record, from its start until the change feed has repeated it. The limit is what has left that count in the last 2 s, and at least 1 MiB.
It grows while commits take under 2 s, so the queue stays near that on a link of any rate.

| Option | Result |
|---|---|
| The pacer's estimate of the link | Not built. It measures only bulk transfers, and starts at 32 Mbit/s, so it is wrong exactly when a backlog has few contents. |
| A fixed limit | Not built. 1 MiB is eight files with two streams, or about 20 a second at 100 ms. More fills a slow link for many seconds. |
| The limit alone | Not enough by arithmetic: the response and the feed each repeated the attributes, which is 83 s of 50 Mbit/s for 2,000 files. The response now omits them. |
| No changes in the grant for a commit | Not built. Every such lease would wait for the feed. The requests in flight share 64 KiB instead, so a single one behaves as before. |
| Omitting an office's own changes from its grants | Not built. Two offices that drain into one directory would still repeat each other's. |

With an object store that makes every commit take over 2 s, the limit stays at 1 MiB, or about 1,000 small groups.

## Queues

The multiplexer has three lanes. Heartbeats and recalls go first. Commits and their lease requests share the link equally with all other calls; strict priority would let listings starve them.
A request above 16 KiB is still a gRPC stream of its own, and only the budget bounds those. Bytes in gRPC's and the socket's buffers, up to about 300 kB, cannot be overtaken.

My first test of the lanes failed with the fix too, because a link of `memnet` has an unlimited queue. It needs a socket's back pressure.

## Size classes

A heap by size would not help a small save while 96 large files hold the budget for an hour. So groups wait in seven classes: new directories, up to 64 KiB of changed bytes, and then factors of 8.
A group counts only its own and smaller classes against the limits, and each class may always have one group in flight. If ever smaller groups arrive, the total can reach seven times the limit.

## Results

One run each, on 8 cores with a load average of 40 to 70 from other work. The first column's figures are the tester's, from another machine, except where they are simulated.

| Case | Before | After |
|---|---|---|
| 15,000 new directories at 50 Mbit/s | 55 to 1,948 MB down; `EROFS` | 11 MB; all 32 write-opens succeed. Offline in 1 of 16 samples, which is not traced |
| Grant bytes for each of 600 new directories, simulated | 28,691 | under 1,000 |
| 3,000 files of 300 bytes at 2 Mbit/s | offline for 285 s | drained within 90 s, never offline |
| 2,000 files with two streams of 64 kB at 50 Mbit/s | over half left after 90 s; up to 30 of 32 write-opens refused | 627 and 560 left after 90 s (two runs); never offline; no refusal |
| A heartbeat behind 20 s of responses, simulated | 19 s | under 2 s |
| 50 kB behind 600 files of 1 MB | 26 to 30 s | 1.0 s |

The files with streams drained at 15 to 22 a second, where the link allows 47, and at 35 a second on 200 Mbit/s. I suspect the shared processors, and have not shown it.
