# Prefetch on a bottleneck that offices share

## Problem

The [first ten-minute peak](final-measurements.md) had a p99 open wait of 70 s while the median link carried 13 Mbit/s. Its three hub nodes could send about
600 Mbit/s together, and forty offices that prefetch ask for 2,000. That is no artifact of the test: a firm can well have a 1 Gbit/s uplink at its hub.

The 13 Mbit/s was the clue. A pacer that sees a queue slows down, to at least a fifth of its best rate, or 10 Mbit/s. It cannot tell whose queue that is, and it ranks only its own
office's transfers. So every office got about the same share, whether it prefetched or had ten people waiting, and the busy ones needed three times that share.
I had also suspected the shortest-remainder order, because it was large downloads that starved. That order only chose the victims.

`TestPrefetchYieldsTheHubUplinkToAnotherOffice` reproduces it in simulated time, with the real schedulers. Twelve offices of 50 Mbit/s prefetch without end, and in turn await a file of 10 MiB.

## Options

Mbit/s of the awaited downloads, and in parentheses of all prefetch. Each row adds to the one above.

| Hub's uplink | 80 | 120 | 200 | 400 |
|---|---|---|---|---|
| No change | 6 (74) | 10 (112) | 16 (188) | 32 (381) |
| Prefetch stops while there is a queue at under 85% of the usual rate (files of 20 MiB) | | 20 (88) | | |
| **The next awaited download starts at the rate from before the prefetch** (0dca789) | 33 (43) | 34 (81) | 40 (150) | 44 (351) |
| It also aims at a queue that is 30 ms longer | 36 (45) | 39 (79) | 45 (150) | 48 (320) |

I expected the second row to be enough. But two offices kept their full rate, so they saw no contention, and held the queue at its target. The others had lost their estimates
of the capacity, and could not regain them against that queue. With the old estimate restored, an awaited download slows those two until they stop.

The last row was not kept. A filer cannot tell the hub's uplink from video calls on its own link, and there it would add 30 ms to every call and every lease request.

Not built:

| Option | Why not |
|---|---|
| A configured rate for the hub's prefetch | A default would be wrong for most firms, and the bottleneck can be in the provider's network. |
| The hub tells all offices that some are starved | They would all stop and start together, and the estimates would still be lost. |
| A lower target queue for prefetch, as in LEDBAT | The target is already 10 ms, close to the noise of a busy machine. |

A throttled prefetch still gets one grant a second. Without any response it would count as a stalled hub and fail.

The cost: when a link becomes slower for good, or carries steady other traffic, prefetch and pins stop until the usual rate has decayed. That takes three minutes for a fall from 50 to 35 Mbit/s.
