# A long term, and returning shared leases early

## Problem

The term decides who pays for an outage. With a short one, the cut-off office loses its files and its open edits
become conflict copies. With a long one, other offices wait for files that the cut-off office merely touched last.

## Method

`go test -run - -bench Outage -benchtime 1x ./internal/edge/vfs` runs the production edge and hub in virtual time.
Four offices at a 100 ms round trip each write-open a file every 4 s. A fifth of the opens go to 300 shared files and
the rest to the office's own 1,000, both Zipf-distributed. An edit lasts 90 s on average and ends in a save. After
an hour one office is cut off for 20 minutes, in which it attempts about 300 opens and the other three about 900,
180 of them of shared files. The mix is an assumption, and there is one seed.

| Term | Shared leases | Refused in the cut-off office | Refused elsewhere because of it | Conflict copies | Mean open of a shared file before the cut |
|---|---|---|---|---|---|
| 1 min | returned after 2 min | 287 | 0 | 1 | 126 ms |
| 1 min | kept | 286 | 1 | 1 | 151 ms |
| 5 min | returned after 2 min | 238 | 1 | 1 | 126 ms |
| 5 min | kept | 233 | 6 | 4 | 151 ms |
| 30 min | returned after 2 min | 55 | 5 | 0 | 126 ms |
| 30 min | kept | 41 | 38 | 0 | 151 ms |

## Choice

30 minutes, with early return. It has the fewest refusals in total (60, against 79 for keeping and over 230 for the
short terms) and no conflict copy.

I expected early return to cost time on a working link, since the last writer's next open needs a round trip
again. It saves time: with four offices the next opener is usually another one, whose open then costs one round
trip instead of two. With two offices, one of which edits far more, keeping would win. The 2-minute delay covers
that case for files in active use.

This is also the only lever on the one row in which a central Samba server is faster: a lease move costs two round
trips to Samba's one, and a returned lease costs one.

## Returning a lease after one edit

At the morning peak with small files, the slowest 1% of opens are lease moves. A lease that is back at the hub costs the next office its own
round trip only. The shard's leader remembers who last had each name, and marks a grant when offices take turns. The holder returns such a
lease once its edit session has ended and its saves are committed, about a second after the close. Returning it in the commit itself was not
built: the application may still be in the middle of its save then.

`morning-peak --offices 8 --opens 600 --duration 60s --mean-size 200kB` with seeds 5, 6 and 7, on 8 cores. The first two rows alternated.

| p99 open wait, ms | All write-opens | Lease moves | Repeat opens |
|---|---|---|---|
| Kept for 2 minutes (77ab348) | 469, 334, 474 | 795, 490, 650 | 30, 15, 19 |
| Returned after any move (59298dc) | 368, 321, 421 | 463, 368, 463 | 234, 147, 235 |
| **Returned after two consecutive moves** (d496541) | 373, 329, 402 | 464, 488, 475 | 44, 24, 12 |

The second row failed two tests of the promises: an office that had just taken over a file could not edit it again during an outage. The third
keeps the gain without that. `BenchmarkOutage` had 55 refusals in the cut-off office for the first two rows.

`leasefs-bench turns --turns 40` passes one file between eight offices. Two seconds after a save, the median open fell from 370 to 199 ms, and the
slowest from 503 to 271. Directly after a save nothing changed: the slowest open takes 384 ms (in place) and 549 ms (by rename) beyond the two
round trips, against a target of 50. The holder uploaded, committed and released in three serial round trips.

A release that the hub applies after a named commit was first rejected. The office would have surrendered the lease of an uncommitted save, and could not have reclaimed it after a loss of the hub.
[A later design](lease-moves.md) solves that, and removes two of the round trips.
