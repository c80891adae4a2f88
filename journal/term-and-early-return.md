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
