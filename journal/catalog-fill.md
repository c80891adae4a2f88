# Opens in a tree of 50 million entries

## Problem

The hub answered as fast with 50 million entries as with 100,000, but the p99 of a write-open at 100 ms and 50 Mbit/s was 625 to 667 ms against
121 to 156 (30-second windows of `leasefs-scale open`, from 30 s after a new filer's start). I had expected Pebble's reads. It was all the filer's catalog.

| Cause | Cost |
|---|---|
| The fill stopped at 5 million entries | A directory beyond them needs a listing before the grant can be requested |
| It took directories in the order of their IDs, which is random | A directory near the root could stay unlisted, so a path needed up to seven listings |
| Its responses had 700 kB, on the connection that grants use | Up to 110 ms for each round trip of an open |
| A lookup in the directory of 200,000 fetched all of it in 2 MB pages | Up to 320 ms for each round trip, for half a minute |
| Reading that directory, or a burst of opens in it, scanned it under the file system's mutex | Repeat opens of up to 1.2 s |

## Options

A LOOKUP does not carry the open's flags, so a name that the catalog lacks costs at least two round trips against one. Only a complete catalog reaches 1.25x.

| Option | Verdict |
|---|---|
| Request the lease with the lookup | Every `stat` would recall other offices' leases. Not built |
| A catalog without manifests | Half the bytes, but every read-only open gains a round trip. Not built |
| Send the fill over the paced bulk connections | The best use of the link, but a second protocol for listings, outside the simulation. Not built |
| **A budget that grows with `cache_size`, breadth first, in 32 KiB pages while users work and 1 MiB pages otherwise** | Chosen |

## Figures

Write-opens, 20 a second: Zipf over a working set of 400 directories, and a tenth to uniformly drawn ("cold") directories. Milliseconds.

| Catalog of the 50 million | Median of a first open | Median of a cold open | p99 of all |
|---|---|---|---|
| Old fill, in its first two minutes | 121 to 137 | 435 to 479 | 625 to 667 |
| New fill, in its first two minutes | 116 | 385 to 393 | 445 to 540 |
| Complete | 119 | 121 to 123 | 133, 129, 125 |
| A tree of 100,000, complete | 116 to 120 | 117 to 120 | 128, 132, 122 |

The last two rows alternated, in runs of 40 s, with each filer on its own machine of 4 cores and the stream emulator as the link. That catalog was filled beforehand without the
emulator's limits, in 62 minutes, and the primary's memory stayed at 263 MB. Listing the directory of 200,000 then took 2.5 s, and the slowest open meanwhile 237 ms.
These runs predate the last change to the queue, below.

The second row is the page size and the order together. In so short a run the order cannot do much, because 1.7 million directories come before the first file.
With 10 million entries on one machine the p99 was 114, 122 and 125, alternating with 112, 122 and 112 for 100,000.

The small pages have a price. A new filer that is used from its first second needs 3.5 minutes for a tree of 100,000 entries, where it needed 30 s. Its p99 is
429 ms instead of 653 to 721 in the first half minute, and then 250 instead of 125 to 156 for three minutes. Over the whole run it is 276 against 465 to 500, in runs of
four and two minutes. The 50 million are 32 GB on the link: by calculation 3 hours in an idle office at 100 ms, and 30 hours in one that is never idle.

## What a large catalog broke

Both were found by reading, and each has a test.

- A standby gets the catalog in its snapshot, and the pair's log of 32 MB had to last for the whole copy. Otherwise the copy started again, for ever. Each
  page is now read from the live records and preceded by the changes since the last page. The standby's side did not change, so the versions interoperate.
- A reset of one shard queued its 108,000 listed directories in one batch, larger than that log. My first queue deleted its
  items and made this worse. Items now stay, and a reset rewinds one index.

## Left

A standby that has missed more than the log still copies the whole catalog, beside its old one, and the office writes through meanwhile. A takeover out of sync
drops the catalog. After a restore of the hub a filer scans all of it for lost directories, which I have not timed at this size.

## Other opens during a fill

`catalog-fill --files 100000` at a3219a7, once, with all nodes on 8 cores. Three offices fill the catalogs of new filers at the same time. Milliseconds, for first write-opens.

| Office | p99 before | p99 during, in listed directories | Median ahead of the fill | Downlink, Mbit/s |
|---|---|---|---|---|
| 30 ms | 43.3 | 43.8 | 43; most were listed by then | 6.0 |
| 100 ms | 113.2 | 113.6 | 216 | 2.5 |
| 250 ms | 264.5 | 263.1 | 518 | 1.1 |

So the small pages cost other opens nothing measurable, and nothing was changed. The first open in a directory that the fill has not reached still takes twice as long.

Two of three later runs agreed, within 5%. In the third, all three offices' p99 rose by 44 to 57 ms, whatever their rate of fill. That suggests the shared machine, and was not traced.
