# Why saves on one machine were slower than the baseline's

## Problem

With 40 offices on one machine and files of 2 MB, `fd041ae` had slower saves and repeat opens at p99 than `555144a`, although its medians were better.

## Cause

The same load per core, `morning-peak --offices 10 --opens 750 --duration 60s --mean-size 2MB --users 150` on 8 cores, reproduces it. One run each:

| Mean of each 10 s, in ms | 0 s | 10 s | 20 s | 30 s | 40 s | 50 s |
|---|---|---|---|---|---|---|
| Save, `555144a` | 31 | 35 | 46 | 47 | 62 | 51 |
| Save, `fd041ae` | 90 | 43 | 29 | 15 | 23 | 22 |
| Repeat open, `555144a` | 8 | 9 | 15 | 12 | 12 | 12 |
| Repeat open, `fd041ae` | 50 | 15 | 12 | 5 | 5 | 6 |

The loss is in the first 20 s. Two kinds of work are left over from seeding the tree, and all filers share one disk and one set of cores:

1. Each standby is still copying the seeded files into its cache. That is 70% of a standby's CPU profile. The machine's CPU use falls from 72% to 30% as the copies end.
2. The chunk cache never syncs. 2.3 GB were dirty at the start of the peak, and the kernel wrote them within 6 s, ahead of the saves' fsyncs.

The second also affects a real filer after a large download or import.

## Options

| Option | Result |
|---|---|
| The benchmark waits and syncs after seeding | Not built. It would hide the second cause. |
| The cache starts the writeback of each completed 2 MiB, without waiting | Chosen. |

`morning-peak --offices 10 --opens 500 --duration 35s --mean-size 3MB --users 150`, three alternating runs on 8 cores. The two builds also differ by four
commits on failover, leases and tests.

| Milliseconds | Before | After |
|---|---|---|
| p99 save | 1,767, 1,992, 1,090 | 422, 293, 600 |
| p99 repeat open | 100, 108, 111 | 96, 59, 102 |

The standby's copying remains. It takes at most a quarter of the time on a machine of its own.

## A wrong turn

At `c6abdbd`, 40 offices on 32 cores (`--opens 1500 --duration 30s --mean-size 2MB`) used twice the baseline's CPU time, and the p99 open wait was 1,731 and
2,285 ms against 824 to 896; a third run timed out. That commit prefetched other offices' projects while the tree was seeded, which has since been fixed.
The comparison was not repeated with 40 offices.

## What remains

`morning-peak --offices 10 --opens 500 --duration 40s --mean-size 2MB --users 150`, three alternating runs on 8 cores. Two rows are still worse than the baseline.

| p99, milliseconds | `555144a` | `8c8fd0a` |
|---|---|---|
| Open wait | 1,043, 1,109, 968 | 426, 460, 709 |
| Repeat open | 57, 74, 69 | 95, 143, 209 |
| Save | 269, 385, 429 | 327, 432, 784 |

[Large saves](large-saves.md) continues this.

## A disk that is slower than the link

Starting the writeback does not bound the disk's queue. A filer on a loop device that was throttled to 25 MB/s read an uncached file of 400 MB at 1 Gbit/s, while a program saved 50 kB five times a second.
The cache now waits for its earlier ranges before it starts the next, and a range is 1 MiB. One run each:

| | Slowest save | Saves in 17 s | The read |
|---|---|---|---|
| Without the wait | 16.3 s | 4 | 10.7 s |
| With it | 0.29 s | 53, with a median of 103 ms | 16.1 s |

The read now has the rate of the disk, beyond the 256 chunks that wait in memory. Waiting only while somebody saves would keep it faster, but the first save would find the whole queue.
