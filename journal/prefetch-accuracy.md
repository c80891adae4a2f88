# Prefetch grows with its measured accuracy

This supersedes [the fixed limit on unread bytes](projects.md#a-limit-on-unread-bytes).

## Problem

That limit cut the unread share of the download from 73% to 22% where three of four files are never opened. I had measured it only there. In the standard mix every guess is
right, and it should have cost nothing. But in the 40-office peak on separate machines, only 21% of the write-opens of unseen files found them cached, and in the three busiest offices
0 to 4% of the archive's files were. The median link was 27% busy. Queueing behind other downloads was the largest part of 272 of the slowest 300 write-opens.

## Options

A real run takes minutes and its p99 is the 18th slowest open, so I compared rules in a model that is not kept: the benchmark's own schedule, a link that serves the shortest remainder first,
prefetch in its idle time, and no loss or processing time. It ranks files by the opens in their directory, and predicts no unused directory. The figures for 8 offices (1,800 write-opens in 90 s, 2 MB)
are means of 12 seeds, and those for 40 offices (30,000 in ten minutes, 4 MB) are one seed. Each cell is the p99 absolute time in seconds, and the unread share.

| Rule | 8 offices | 8, `--unopened-files 3` | 40 offices | 40, `--unopened-files 3` |
|---|---|---|---|---|
| No prefetch | 1.47, 0% | 1.47, 0% | 3.03, 0% | 3.03, 0% |
| No limit | 0.45, 20% | 1.13, 72% | 0.81, 24% | 2.51, 71% |
| The fixed limit: a sixth of the bytes read, and an open refunds its file | 1.22, 13% | 1.40, 18% | 2.53, 12% | 2.84, 15% |
| The same, but a right guess also earns its size | 0.93, 17% | 1.40, 21% | 1.71, 19% | 2.84, 18% |
| The same, and one file may overdraw without a bound | 0.72, 18% | 1.40, 23% | 1.47, 20% | 2.83, 19% |
| A twelfth; a right guess earns twice its size; a bounded overdraft | 0.70, 18% | 1.40, 22% | 1.26, 21% | 2.83, 18% |
| **The same, and other offices' new versions are not charged** | 0.63, 19% | 1.40, 19% | 1.18, 22% | 2.83, 15% |
| Chosen, but a right guess earns three times its size | 0.56, 19% | 1.40, 20% | 1.04, 23% | 2.83, 15% |
| Chosen, but ranked by the directory's share of the last 32 first opens | 0.62, 19% | 1.40, 20% | 1.11, 23% | 2.83, 15% |
| Three times, that ranking, and first the files whose owner file another office has created | 0.59, 19% | 1.36, 26% | 1.19, 22% | 2.70, 24% |

I had expected a better ranking to be the answer, and it gains 2 to 6%. The owner files help only where little else does. A factor of three would lift the limit at an accuracy of one in four,
which is the case that the limit exists for. Without an overdraft, small files take each byte of allowance as it is earned, and the large ones that make the tail never get any.

**No rule came near the unlimited tail at a quarter of unread bytes with `--unopened-files 3`.** Nothing tells the opened file from its three siblings. A quarter of waste then buys at most a ninth of the
needed bytes in advance, and the p99 is about the ideal without prefetch.

## What the model missed

The model gave the old rule 50% hits at 40 offices, and the real system had 21%. I first put that down to loss and the [throttle](shared-bottleneck.md). With the new rule and 1% loss the busiest of three offices still had no hit.
An office's own files lead each plan, and each was charged until its fetch had found it cached. That takes a millisecond, in which the sweep skipped every other file. The busier the office, the more
own files it has. Files that the office has written or read are no longer charged.

`morning-peak --smb --offices 3 --opens 700 --duration 120s --mean-size 2500kB --users 30 --up-flag=--loss=1% --seed 5`, one run each on a busy machine. The hits are those of read-only opens of the archive's files over 400 kB.

| | Hits | In the busiest office | In the last 30 s | p99 absolute time | Unread |
|---|---|---|---|---|---|
| The new rule | 25% | 0% | 33% | 1.32 s | 20% |
| Own files are not charged; this run also had the factor of three | 50% | 39% | 80% | 1.15 s | 25% |

At 250 ms prefetch then had 20 MB pending at all times, on a link that was a third busy. With downloads as datagrams it ran at 47 Mbit/s, and a trace of two offices showed no throttling.

## A cache that is too small

With 200 offices, 1 MB files and caches of 75% of the working set, 205 GB were downloaded for 44 GB of unseen bytes. I suspected that prefetch was thrashing the caches. The trace says otherwise:

| GB | Cause |
|---|---|
| 74 | First opens of the office's own files, which had been evicted: 55,072 of 89,527, and nearly all after three minutes |
| 44 | Unseen files |
| 9 | Files that were opened again; 3.4% of those opens missed |
| About 25 | The change feed. With 4 offices, one without opens received 825 bytes for each write-open elsewhere. |
| About 53 | Not measured: prefetch, which a full cache limits to an eighth of its size, headers, retransmissions, and 150 s in which the hub was overloaded |

The tree has only files that will be opened. So each new chunk evicts a file that is still to be read, whose download evicts the next. Only a cache that drops what was just read would do better,
and no real office wants that. Three offices with 400 MiB each downloaded 1.0 GB, and the opens that missed were 1.1 GB by the same estimate. The report counts those bytes as wasted, and their time as wait.

That eighth also stopped a plan that was always right, and in the long run every cache is full. A guess that is read now refunds it. I did not time that change.

## Planning cost

Each plan decoded every entry of the office's projects, once a second, which was 9% of a primary's CPU time. It now keeps the listings for a minute, and rereads a directory that another office has changed.
With 8 offices and 900 write-opens in 45 s, the median primary used 21 to 22% of a core instead of 24 to 25% (two seeds, two mixes, together with the new rule). A plan of 350 files takes 0.5 ms.

## What stands in the way

At `5f612430` the [8-office peak through failures](../docs/benchmarks.md#through-failures) has a p99 wait of 1.15, 1.06 and 1.19 times the ideal with `--unopened-files 3`. That is no gain on the 1.14, 1.07 and 1.13 of `00cc8e85`,
whose absolute times were 2.02, 1.64 and 1.24 s, with 20 to 22% unread. Without that flag the wait is 0.95 to 1.10 times the ideal, and the absolute time 0.66 to 0.78 times.

- With the flag, the largest part of 38 of the slowest 54 write-opens is the queue behind other downloads, which the ideal has too. For the other 16 it is the open call, at 310 to 430 ms.
  The misses of the target are 18 and 33 ms. In shorter runs, slow lease moves took 70 to 150 ms more than their ideal without any failure. I did not trace that.
- The allowance starts at 4 MiB, and needs about 30 s of opens to grow. It is not stored, so it starts again after a failover.
- The first file of a directory is always a miss.
