# How much a filer has in flight

## Problem

A file of 1 GB used 64% of a 1 Gbit/s link at 250 ms upwards, and 67 to 69% downwards. Files of 50 kB committed at 8% of 500 Mbit/s if the object store took 200 ms.
The figures here are single runs of `leasefs-bench bulk` on a busy machine; [benchmarks](../docs/benchmarks.md#bulk-transfers) has the final ones.

A trace of the pacer showed the causes:

- **The start took 4 s.** The estimate was meant to grow by 60% for each round trip. But it grew only while the grants of a round trip ago were above 3/4 of it, which allows 33%.
- Each 200 MB or so, a download stopped for a round trip. The read-ahead asked for the next index chunks only when it reached them.
- A commit takes about 1.25 s with that store: the lease, the pack, the verification of its index, the announcement and the archive. At most 6 MiB of small files were in progress.

## What each change gained

| Change | Gain |
|---|---|
| Until the link has been full once, the estimate is 2.5 times a rate that left the queue empty. The read-ahead requests the index of the next window, and grows to twice the link's window. | Download of 1 GB from 69 to 85%. The start takes 1.3 s. Not measured apart. |
| The limiter's pools hold what the link carries in a round trip and 750 ms | Upload of 1 GB from 65 to 75% |
| The commits in progress weigh what it carries in a round trip and 2 s | 50 kB files from 8 to 65% |
| The first window of a reader is what the link carries in a round trip and 150 ms, and its first read does not enlarge it | By the formula, a read of 1 MiB at 50 Mbit/s and 250 ms requests 3.5 MB, not 12 |

All windows now follow from the pacer's estimate, and the limiter's own adaptation is deleted.

## What failed

- **Only raising the limiter's maximum** from 48 to 96 MiB gained nothing. Its rule added a grant's size while grants were held briefly and subtracted it otherwise, and so oscillated: the link idled for 250 ms in every 2.3 s.
- **The larger pool made a hand-off take 3.3 to 4.5 s instead of 0.95** in `large-uploads`, whose link falls from 1 Gbit/s to 50 Mbit/s while it is idle. The filer sent 54 MB at the old rate.
  The small pool had hidden that the pacer trusts an old estimate. The window now exceeds 16 MiB only by twice the deliveries of the last 1.5 s, and the slowest hand-off takes 0.95 s again.

## What remains

An upload of 2 GB has 81 to 88% of the link, against a target of 90. Its bytes take 16.05 s, and the start loses about 1 s. Making the directories and the file, the last pack and the commit take about 1.6 s,
and each pass of an early upload ends with an idle round trip. After a warm-up the share was 81 and 83% on a busy machine, where the writer paused. Commits of 50 kB files were limited by the shared CPU.

## Not built

- Measuring the link with padding when a filer starts, or storing the estimate. Only the first large transfer of a process pays for the start, and TCP has a slow start of its own then.
- A commit window that adapts to the commits' latency. A deletion takes a tenth of the time of a save, so the minimum latency says little.

## Costs

The first transfer that fills a link overshoots: on 1 Gbit/s at 250 ms, the router's queue was at 300 ms for a second. A large upload on such a link holds up to 96 MiB of chunks.
`lossy-link` had 78.5% up and 91.9% down, against 77.8 and 89.6 before. With three offices draining 1,000 files each, the other offices' p99 lease move was 0.93 times the calm one.
