# Keeping an office's projects cached

## Problem

The tail of the morning peak is opens that share the downlink with other uncached files, while the link is idle all night.
Only new versions in used directories were fetched, and only while the filer ran.

## What a project is

Nothing marks a project's root. A fixed depth fits one firm's layout only, and "an ancestor of two used directories" ends at the
root of the share. Neither was built. Instead each directory has a decayed count of opens, and the opens predicted for an unused
subdirectory are divided among its entries, level by level, until they fall below 1/128. A large archive dilutes itself, and the
number of files fetched is bounded by a multiple of the opens. Files are ranked by expected opens, which is also link bytes saved per cached byte.

## What failed

The first version, 45347f9, was run in `morning-peak --smb --offices 8 --opens 500 --duration 40s --mean-size 4MB --users 50`, seed 11.
The machine's one disk was saturated (p99 save over 1.3 s in every run), so only the bytes count.

| Wasted MB | Before | First version | The same, also fetching while users work |
|---|---|---|---|
| Cold; the opens needed 645 MB | 93 | 1,276 | 1,655 |
| With `--previous-day 30s`; they needed 945 MB | 270 | 8,014 | |

I found three causes by reading the rules, and fixed them together, so I have no figure for each.

- Every used subdirectory counted as evidence for the unused ones. An office with 7 of 40 projects fetched much of the other 33.
  As in the Good-Turing estimate, only siblings that were used about once count now.
- Copying a tree in counted as opens.
- A change in a merely predicted directory was fetched at once. A 1% edit of a file that the office lacks costs the whole file.

## Figures

`morning-peak --smb --offices 5 --opens 350 --duration 35s --mean-size 4MB --users 50`, on 8 cores with the data in memory. The day is
`--previous-day 20s --night-megabits 400`. Commit 2a67843 ran in turns with a build that never sweeps. The seeds are 21 to 23, only two of them with a day,
and the p99 is the fourth slowest open.

| | p99 open wait, ms | p99 absolute, ms | MB down during the peak | Wasted MB |
|---|---|---|---|---|
| Cold, no sweep | 2,243, 990, 977 | 4,221, 1,593, 1,882 | 610, 852, 384 | 43, 114, 46 |
| Cold, sweep | 2,149, 987, 1,003 | 4,148, 1,601, 1,888 | 710, 1,138, 428 | 143, 400, 90 |
| After a day, no sweep | 1,404, 530 | 3,433, 1,287 | 438, 731 | 51, 149 |
| After a day, sweep | 1,383, 686 | 1,747, 1,640 | 228, 646 | 1,007, 1,378 |
| After a day, ideal | 390, 445 | 1,576, 904 | | |

The cold p99 is unchanged. After a day the absolute p99 is under its target of 2.2 s, but **the open wait misses 550 ms, and the sweep
did not shorten it**. The slow opens wait 450 to 890 ms for leases, or read projects that no office has used.
In two pairs the slowest lease move was slower with the sweep (995 against 530 ms, and 2,641 against 1,549). I did not find out why.
The sweep wastes more bytes than the opens need. A day of 20 s leaves many projects with one or two opens, which is evidence
for their siblings; I expect less waste after a real day, and did not measure it.

## Fetching while users work

The sweep waited for 3 s without an open. An office of 150 people never has those during the day, although its link is mostly idle. I had rejected fetching during work for
its waste, but that figure came from the first version, before its three faults were fixed. Since a96adf8, files with a likelihood of 1/32 or more are fetched at once.
That needed [prefetch to yield the hub's uplink](shared-bottleneck.md) first. Listings still wait for idle time, because they travel on the control connection.

These are single runs of 9808439, all at the same time on one busy machine with 32 cores:
`morning-peak --offices 3 --opens 1000 --duration 120s --mean-size 4MB --users 150 --smb --seed 45 --up-flag=--loss=0.1% --up-flag=--cache-size=100GiB`.
The ideal p99 wait, which assumes no prefetch, is 1,590 ms, and the opens needed 1,200 MB.

| | p99 wait, ms | p99 absolute, ms | Waits over 620 ms | Wasted MB |
|---|---|---|---|---|
| Only when idle | 1,930 | 3,837 | 31 | 301 |
| **Likely files at once** | 763 | 2,016 | 11 | 322 |
| The same, ordered by the time since the directory's last open; not kept | 1,423 | 2,758 | 22 | 247 |
| `--unopened-files 3`, only when idle | 2,889 | 4,177 | 45 | 360 |
| `--unopened-files 3`, likely files at once | 2,266 | 4,146 | 46 | 1,149 |

**The standard mix flatters any prefetch**, because every file in its tree is opened at some time. I added `--unopened-files` for that reason. If three of four files are never opened,
a link this busy gains little or nothing, and carries two thirds more bytes. The last two runs were on the disk and the others in memory, so compare them only with each other.

I expected the most recently used directory to be the most urgent. That order dropped the count of opens, which is the better evidence.

## Scans and eviction

A backup is recognized by having no pause between files. A throttled one is recognized by its 129th directory, and its earlier opens are then subtracted.
A throttled scan of fewer directories counts as use.

In a full cache each fetched byte evicts another. A quarter of the cache holds chunks that were used at most once, so prefetch may displace an eighth a day.
That allowance is stored, so restarts do not renew it. A version is not fetched again until 12 hours and an open have passed, so a plan cannot evict and refetch itself in an empty office.
Tests check the allowance in simulated time; the hit rate of a full cache with sweeps was not measured.

## A limit on unread bytes

With `--unopened-files 3`, 73% of the downloaded bytes were never read. The plan cannot tell which of four equal files will be opened, so the only choice is how much to guess.
While users work, the fetched bytes that nobody has opened now stay within 4 MiB and a sixth of the bytes read. An open refunds its file, so a plan that predicts well fetches more. After a minute without an open there is no limit.

`failover --victim filer,hub --smb --offices 8 --opens 1800 --duration 90s --mean-size 2MB --unopened-files 3 --users 100`, seeds 1 to 3, both builds at once on an idle machine with 32 cores:

| | Without the limit (`e4e955f5`) | With it |
|---|---|---|
| Unread share of the download | 73, 72, 74% | 22, 24, 21% |
| Unread GB | 2.9, 3.1, 3.2 | 0.31, 0.37, 0.29 |
| p99 open wait, ms | 423, 431, 415 | 419, 474, 395 |
| p99 absolute time, ms | 1,557, 1,334, 1,040 | **1,998, 1,640, 1,213** |
| The same for read-only opens | 1,402, 976, 1,154 | 1,383, **1,247, 1,520** |

**The limit costs 17 to 28% of the p99 absolute time**, which now equals the ideal without prefetch. I had hoped to keep it, but that tail is large files which nothing predicts.
The limit stays because the download falls to a third, and with 40 offices [the hub and its bucket](ten-minute-peak.md#the-second-run-was-twice-as-slow) were the bottleneck. That gain has not been measured.

A read of 64 KiB from a file of 16 MB downloaded 17 MB, mostly because the plan took that file for the likeliest in its directory. A file that was only partly read now waits for idle time,
and the first window of a read is what one round trip carries. It downloads 3.2 MB at 250 ms (`uncached --smb`). That is in an office that has read nothing else. One with an allowance can also fetch the file's neighbors.
