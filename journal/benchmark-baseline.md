# The benchmark and its baseline

The baseline is commit `555144a`, the first in which the demo and the whole-process tests passed.

## Choices in the workload

- **Unseen files need a writer.** Every file has a last writer, which keeps its lease. An extra office 1 ms
  from the hub writes the archive, so a "first open" is a lease move that costs one round trip plus 1 ms.
- **Unseen bytes** come from a model of each version as pieces of AES-CTR streams. It also verifies reads
  without storing any content. Prefetched bytes still count as unseen, and the wait is clamped at zero. The
  holder's upload and the wait behind another download are not subtracted.
- **Office skew is Zipf 0.6.** By calculation, with exponent 1 the head office's new bytes alone take about
  two thirds of its link in an 8-office run, and the result would measure that link.
- **Sizes shrink with the run.** 30,000 opens touch about 25,000 files, and one disk holds every office's
  copy. The mean is 2 MB, or less to keep the tree under 4 GB. Full-length runs therefore load links less
  than short ones.
- **Seeding runs at 1 Gbit/s,** so pacing starts each run with an estimate twenty times too high.

## Baseline against `143943b`

`leasefs-bench morning-peak --offices 40 --opens 3000 --duration 60s`: the full arrival rate for one minute,
3,574 files with a mean of 1.1 MB. The commits ran alternately on an otherwise idle 32-core virtual machine.
One baseline run failed during seeding, when a `close` returned an error at a load average of 298; its cause
was not recorded.

| Milliseconds, each run | `555144a` | `143943b` |
|---|---|---|
| p99 open wait, all write-opens | 622, 647 | 579, 447, 426 |
| p99 open wait, lease moves | 869, 896 | 669, 671, 610 |
| p99 open wait, first opens | 1707, 1748 | 865, 398, 387 |
| p99 open wait, repeat opens | 55, 90 | 93, 53, 30 |
| p99 open wait, worst office | 1872, 1739 | 2025, 720, 658 |
| Maximum open wait | 2197, 2163 | 2025, 774, 933 |
| p99 save time | 233, 401 | 679, 268, 148 |
| WAN MB up / down | 434 / 1125 | 232 / 1226 |

The 85 nodes share one machine and one disk, and use about 9 cores during the schedule. That shows in the
repeat opens and saves, which touch no link and did not measurably change. A profile of a filer found no hot
spot: the largest parts were Go's `sysmon` (21%) and the change feed (15%).

A second comparison, against `47e35d4`, had three good runs of each commit: a p99 open wait of 578, 590 and 599 ms
against 432, 427 and 430 ms. `docs/benchmarks.md` has its other figures.

With 8 offices, 600 opens and a mean of 2.1 MB, the links are busier. A commit shortly before the baseline,
with a stand-in for the pair, had a p99 open wait of 1,679 ms there, on a loaded machine.

## Overload, and one shard against sixteen

Runs on a machine at a load average of 300 to 600 were useless for timing, and found what twelve quiet runs did
not: the collapse of the pacer (`bulk-pacing.md`), a conflict copy without cause, wrong refusals, and an owner file
that vanished before its deletion. A likely cause of each of the last three was then fixed. The overloaded runs were not
repeated, so those fixes are unconfirmed by this benchmark. The pacer's fix is confirmed in its model only: the next
overloaded run was worse loaded, lost its hub connections, and still had reads of a minute.

One and sixteen shards ran side by side under that load, once, with 8 offices and 3,000 write-opens in a minute. The
median open wait was 70 against 117 ms, and p99 2.1 against 2.4 s. Both had wrong refusals, so this decides nothing,
except that one shard carries the peak's 50 write-opens a second. Prefetch was not compared with its absence.
