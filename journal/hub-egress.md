# A hub node pauses its downloads while its network has a queue

This supersedes the limit on downloads in [the hub's knee](hub-knee.md#the-network).

## Problem

In the [peak of 200 offices](full-size-peak.md#two-hundred-offices), 43% of the slowest opens began in the first 15 s on an idle link, and small caches gave a p99 of 31 s. The limit on a node's downloads had four faults:

- It started as infinite, and never fell below 1 MiB/s.
- It had no classes, so prefetch and padding waited in one line with awaited downloads.
- Its signal was TCP's average round trip, which lags a queue by up to a second. It therefore used about 70% of a saturated link, and still let the queue reach hundreds of milliseconds.
- A download that waited for it sent nothing, so prefetch filled the filer's window.

## Method

`morning-peak --offices 14 --opens 500 --duration 24s --mean-size 700kB --users 20 --seed 5` ran in a network namespace. From the warm-up on, all packets from each of the three hub nodes' ports passed through an `ifb` device with a rate and a queue of 500 ms.
Three runs at a time had 10 idle cores each. A temporary build turned single mechanisms off. Each row is **one run**, and its p99 is the tenth slowest of 1,000 opens. All rows have the changes of [Late is not dead](late-is-not-dead.md), and none had a refusal or a failure.

## The herd is prefetch

| Each node sends 40 Mbit/s | p90 and p99 wait, ms | p99 of unseen files in the first 10 s, and later | p90 of the queue, ms | Downloaded; the opens needed 166 MB |
|---|---|---|---|---|
| The old limit | 406, 3,370 | 13,951, 6,427 | 88 | 211 |
| The same without prefetch | 376, 1,536 | 5,381, 2,370 | 70 | 177 |
| No limit | 418, 4,320 | 11,585, 4,437 | 131 | 225 |
| **New** (`af2a8e47`, `981a962f`) | 276, 1,121 | 2,684, 2,772 | 44 | 227 |
| The same without prefetch | 367, 1,387 | 1,793, 1,953 | 38 | 177 |

Prefetch doubled the p99, and now lowers it. So the new control of the rate gains about 10% by itself, and the classes the rest. On an unlimited network the old limit had 94 and 310 ms, the new one 92 and 309, and no prefetch 190 and 315.
The slowest early open of an unseen file there took 934 ms instead of 434, which may be the slow start. That 200 offices on separate machines had the same cause is still an inference.

Prefetch that was not read came to 49 MB, which is about the [first allowance](prefetch-accuracy.md) of 4 MiB for each office. In a short run with small files that allowance and the feed are most of the unread bytes:
168 MB and, at 825 bytes for each write-open, 99 MB for 40 offices and 3,000 write-opens, by calculation. A filer gets the allowance once in its term, so I left it.

## Design

- **The signal is the age of the oldest unacknowledged byte** on the connections that other hub nodes have opened, whichever is least. It has no lag. The node sends a few bytes on idle ones, at most every 20 ms and only while it serves downloads.
- **Above 60 ms all downloads pause,** until their bytes have left the queue. The bytes that were unacknowledged at its start divided by the pause's length are the link's rate. Downloads resume at 90% of that, and the rate grows slowly at first.
- **The rate starts at 4 MiB/s,** doubles for each 100 ms that streams wait for it, and halves in 30 s without use. Its floor is 512 KiB/s.
- **Awaited streams go first,** the oldest first. One grant in 16 goes to the longest waiter of any class, because the base chunks of uploads are background too.
- **A waiting stream sends heartbeats.** The filer then takes prefetch out of its window, and tells the hub within 20 ms when a reader joins it. Padding no longer counts against the window of other downloads.
- A delay that remains after a pause has [another cause](#foreign-delays), and is subtracted. Without another node that answers there is no limit.

My first version lowered the rate only if streams had been waiting for it. After a fall of the link's rate they never were, and each pause ended in a burst that filled the queue again. Such a pause now lowers the rate to no less than the initial one.

## Foreign delays

The first version paused until the age was below 30 ms or for 2 s, and blamed downloads for any delay that ended sooner. [Other traffic between the nodes stalled them](bugs/traffic-between-hub-nodes-stalls-downloads.md).
The other tables here are of that version, and the herd has not run again. Now the rules are:

- **A pause ends when no bytes of downloads can be in the queue:** the age is below 30 ms, bytes from after the pause's start are acknowledged, or a link of 128 KiB/s would have carried them.
- **A pause that has not lowered the age by 30 ms leaves the rate alone.** The next one waits for twice its length, so such pauses take at most a third of the time. The rate does not grow while a pause is overdue.
- **A sudden queue is not yet evidence.** One stall looks like a fall of the link's rate. The rate falls below the initial one only if the queue grew gradually, or returned within 240 ms of the last pause.
- The rate at most doubles in one foreign delay, because its effect shows no sooner.

| | `ca4ebc32` | First version | Now |
|---|---|---|---|
| 24 MB during bursts between the nodes | 13 s | 5 MB in 41 s | 2.2 s |
| A hand-off of 1 MB with a steady foreign queue | 1.6 to 2.0 s | half took 3.0 to 3.4 s | 1.1 to 1.7 s |
| `load/overload_of_hub_network_refuses_opens` | | 44 to 46 s | 48.7 s without an election |

The last column is one run each on a busy machine. In the tests' model, downloads keep 69 to 83% of the link under seven steady, growing and fluctuating foreign delays.
The first version kept 1 to 27% under three of them. Under the other four it overfilled the link, by minutes if the foreign delay persisted, which its test counted as throughput.

The costs: a sudden fall of the link's rate fills the queue twice instead of once. A large download after an idle time pauses once, for about the foreign delay. With a foreign delay of 1 s the signal lags as much, and the model's queue of downloads reached 1.8 s.
By reasoning, stalls that follow each other within 240 ms still count as the downloads' queue, down to the floor, which I therefore raised from 128 KiB/s.
The former floor of 40% of the usual rate was proposed too. I did not try it, because it cannot follow a link whose rate falls further.

## Saturation

`load/overload_of_hub_network_refuses_opens` takes 44 to 46 s. Its bytes with headers need 36 s if spread evenly, and the busiest node's needed 44. The queue had a median of 13 ms and a maximum of 298, and there was no election.
Three seconds after its end, an edit of an uncached file took 0.4 to 0.8 s in each office, and after seven 0.2 to 0.3 s.

**The pacer's blindness to loss was not the cause** of the edits that took 150 s behind a queue of 50 ms at 6 Mbit/s. That queue holds 37 kB, and I infer that it dropped every 64 kB segment of the loopback device's offload.
With `gso_max_segs 1`, six offices take 43 s with the old limit and 42 s with the new one; with a queue of 2 s, 43 s.

## The limit, not the datagrams, made overload worse

| 25 Mbit/s and 0.5% loss | p90 and p99 wait, s | Median use of the link | p90 of the queue, ms | p99 of the open call of unseen files, ms |
|---|---|---|---|---|
| The old limit | 2.6, 19.2 | 70% | 296 | 1,717 |
| The same without datagrams | 2.1, 26.2 | 63% | 318 | 2,228 |
| Datagrams without a limit | 1.1, 13.4 | 76% | 239 | 1,286 |
| **New** | 1.4, 10.0 | 85% | 49 | 558 |
| The same without datagrams | 0.9, 12.7 | 89% | 53 | 597 |

Removing the old limit halved the p90, and removing the datagrams lowered the p90 and raised the p99. That points to the limit as the regression between `a1fef8eb` and `1e036e20`. It does not exclude the busier hosts of that run, and I did not run those commits.

## Small files first: not kept

`7257bd73` ranks a stream later by its size, and lets a far more urgent download exceed the filer's window. `ebe5927c` removes it. Each cell is without and with it, on busy machines.

| Offices, Mbit/s, seed | p90 wait, ms | p99 wait, ms |
|---|---|---|
| 14, 30, 5 | 525, 360 | 2,979, 2,352 |
| 14, 30, 6 | 633, 564 | 2,179, 2,097 |
| 14, 30, 7 | 306, 303 | 1,961, 2,883 |
| 5, 12, 5 | 397, 250 | 1,542, 825 |
| 5, 8, 5 | 328, 367 | 2,446, 2,520 |

The gain at p99 is within the noise. The hub sees only batches of up to 1 MiB, so a true shortest remainder needs the file's remainder in the request. Keeping the pacer's estimate while the hub sends heartbeats gave 300 and 2,558 ms in the last row.

## Caches at 75% of the working set

A model that is not kept ran one office's mix of 1,500 opens against whole files, with six seeds. Each cell is the bytes that are downloaded again, for each unseen byte.

| Cache, as a share of the opened files | Today's two queues | An upload is no use | That, and new chunks fill the protected queue | LRU | Random | Evict the furthest next use |
|---|---|---|---|---|---|---|
| 100% | 0.43 | 0.17 | 0.09 | 0.43 | 0.10 | 0 |
| **75%** | 1.37 | 1.23 | 1.12 | 1.38 | 1.14 | 0.08 |
| 50% | 2.34 | 2.23 | 2.15 | 2.38 | 2.21 | 0.89 |
| 75%, with three unopened files for each of the office's own | 2.38 | 2.37 | 2.45 | 2.38 | 2.59 | 0.11 |
| 33%, and 12,000 opens | 2.11 | 2.16 | 2.16 | 2.24 | 2.70 | 0.66 |

Only a policy that knows the future avoids these misses. The best of the others saves a tenth of all downloads at 75%, and only because the benchmark opens every file; it loses in the last two rows. So the order of eviction stays.
Prefetch is no large part either: three offices with caches of 80 MiB downloaded 280 MB with it and 264 MB without, for 75 MB of unseen bytes.

The floor for 200 offices in five minutes is thus about 2.1 times 23 GB, or 1.3 Gbit/s without headers and the feed, of the 3.2 that saturated those machines. They downloaded 104 GB. I did not compute a floor of the p99 from that.

## What stands in the way

- The signal needs a queue of 60 ms that other hub nodes' packets share. A hub of one node, a shorter queue, a fair queue such as `fq_codel`, and an uplink that only offices' traffic crosses give none. There only the [filers' throttle](shared-bottleneck.md) holds prefetch back.
  With a queue of 30 ms at 25 Mbit/s, the p99 wait was 11.3 s before and 9.0 s after.
- The feed and writes to the bucket are not limited, and pause downloads if they fill the queue.
- A node that loses all other nodes without a reset pauses its downloads for up to 2 s.
- None of this has run on separate machines.

## The cost on a hub that is not saturated

`failover --victim filer,hub --smb --offices 40 --opens 3000 --duration 60s --mean-size 400kB --unopened-files 1 --users 20` ran with seeds 201 to 203 on one machine with 32 cores.
The first two rows alternated, and so did the last two, on a second such machine. No run had a violation.

| Milliseconds; the ideal p99 waits are 371, 344 and 348 | p99 open wait | p99 of first opens |
|---|---|---|
| `ca4ebc32` | 406, 358, 365 | 294, 271, 265 |
| `e02ab57f` | **424, 416, 382** | **511, 833, 327** |
| The same without the limit | 411, 359, 371 | 286, 276, 264 |
| The same with an initial rate of 32 MiB/s | 426, 360, 372 | 307, 297, 309 |

So the initial rate of 4 MiB/s costs 4 to 16% of the p99, and the other changes since `ca4ebc32` cost nothing measurable.
I kept it, because 32 MiB/s gives the tests' model a queue of 10 s at the start on a link of 4 Mbit/s, and 2.5 s at 16 Mbit/s. Such queues caused elections and wrong refusals.
Not tried: to bound the unacknowledged bytes instead of the rate until the first pause, which would start quickly on a fast network only.
