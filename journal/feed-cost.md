# A foreign change costs half the bytes, and nearly the same CPU time

This corrects [the peak at full size](full-size-peak.md#four-hundred-offices-at-ten-times-the-load), which blamed the feed for an office's 0.28 cores.
The target was a quarter of the bytes and of the CPU time for each foreign change, with [the whole catalog](feed-subscriptions.md). **Both are missed.**

## Method

`morning-peak --offices 8 --users 10 --mean-size 50kB --seed 93 --up-flag=--offices=36` adds 27 offices that the workload never uses. They ran different builds
side by side on the same feed, three or six offices for each. The figures are the scheduler's time of both filers, and the link's bytes, over 22 s.
The machine had 32 cores and a load average of 100 to 1,100, which inflates CPU time. Builds differ by up to 0.5 points by chance.

| Run | Interface | Entries a second | Write-opens a second in a measured office |
|---|---|---|---|
| A | SMB | 380 | 0 |
| B | Mount | 960 | 1.25 |
| C, with six offices for each build | Mount | 1,070 | 1.25 |

## Where the time goes

Without any feed, a pair with 1.25 write-opens a second used 4.9% of a core, and 6.0% on a busier machine. A third of that profile is Go's scheduler, which heartbeats wake.
With the feed of run C it used 10.2%. So an entry costs 40 to 50 µs, and the 1,170 a second of 400 offices cost about 0.05 cores.
I did not find the rest of the 0.28 cores. That figure includes the link emulator, the clients and the machines' tunnels, on saturated hosts.

| Share of a primary without opens, through SMB | |
|---|---|
| Reading and decoding the replaced entries, and their directories' records | 20% |
| The log, and the buffer of logged records | 11% |
| Garbage collection | 8% |
| Go's scheduler | 8% |
| Encoding and storing the entries | 8% |
| The times of directories | 6% |
| Decoding the responses | 4% |
| Calls to the standby | 4% |
| Reading the clock for each shard and entry | 3% |

The standby adds 40%. No part is large. Each is probably slow because its code and data have left the processor's caches in the 80 ms since the last response.
`StoreChanges` holds the mutex for about 25 µs an entry, which is 3% of the time at ten times the load.

## Changes

Each row adds to the one above. CPU time is in percent of a core for the pair, including the cost without a feed.

| Change | kB/s in A, B, C | CPU time in A, B, C |
|---|---|---|
| `ca4ebc32` | 102, 199, 221 | 7.7, 10.4, 10.2 |
| **Each response is compressed with zstd** | 52, 92, 105 | 7.8, 10.5, 10.4 |
| **A replaced entry is decoded once, a directory is preloaded once, and the terms are checked once for a batch** | | 7.3, 10.0, 9.8 |
| The cursors of a response are one batch; not kept, and not in the later rows of C | | 7.4, 10.0, not run |
| A call to the standby omits catalog records that it replaces (`1859c305`); removed | | 7.1, 9.4, 9.8 |
| Catalog batches are deferred up to 256 KiB instead of 64; not kept | | 6.5, 10.0, not run |
| The same up to 1 MiB; not kept | | 6.6, 9.8, not run |
| 64 KiB, with `GOGC=200`; not kept | | 7.0, not run, not run |

The kept changes save 53% of the bytes through the mount and 50% through SMB, but only about 8% of the feed's CPU time.
The links were on loopback, so the table has the cost of decompression but little of the gain from fewer packets.

I expected fewer fsyncs to be the large gain. They are only in an office without users: each write-open flushes the deferred batches anyway, and would wait for more of them.

**Compression costs the hub** 1.5 to 2.5 µs for each entry and office, beside 0.55 for the encoding. That is 0.7 to 1.2 cores for 400 offices at ten times the load, where the hub used 22.
Offices rarely get the same response, since each has its own phase, so I built no cache of compressed responses.

## Bytes

Recorded responses, in bytes for each entry:

| | Mount, 90 entries a response | SMB, 44 |
|---|---|---|
| Uncompressed | 205 | 256 |
| **Each response by itself, at the fastest level** | 97 | 128 |
| The same at the default level, in up to twice the time | 94 | 125 |
| One zstd stream for each connection, with a window of 128 KiB; not built | 82 | 94 |
| Estimated floor | 50 | 60 |

The floor is what is random: a file's entry has four IDs of 16 bytes, a hash of 32 and the low bits of seven times, and 40 to 50% of the entries are files.
So a quarter needs a perfect encoding, or fewer entries. Nearly three quarters of them belong to owner files.

A stream would keep an encoder of most of a megabyte for each connection, and could not drop a response that it has compressed.

## Not built

Entries of directories that nobody uses could stay in memory for some seconds, behind a stored cursor that lags. Then 60% of this workload's would never be written, and I estimate half the CPU time.
But a failover would find a used directory ahead of an unused one in the same shard, and save marks, file sets and directory leases rely on that order. Real owner files also last hours, not a second.
The gain would be 0.03 cores at ten times the load.

Replacing the ordered buffers of the store, and keeping an entry's bytes as they arrive, would each save about 4%.
