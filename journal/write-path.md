# One log for records and small saves

## Problem

A small save created a segment file on each machine, fsynced it and its directory, and then fsynced its record: seven fsyncs and three
calls to the standby (`small-saves.md`). Concurrent write-opens each made their own call, and each call repeated every batch that
was not yet acknowledged.

## Options

| Option | Why not, or why |
|---|---|
| The bytes in the record, in Pebble | A save's record is written twice (flush, then publication) and drafts stay in memory: 2.5 GB for 50,000 saves of 50 kB. Pebble would copy the bytes again at each level. |
| A log of bytes beside Pebble's, fsynced in parallel | A power loss can keep the record without its bytes, and that record has replaced an acknowledged one. |
| The same, fsynced first | Safe, but two fsyncs in sequence. |
| **A log in front of Pebble, with records and bytes** | One fsync. Pebble keeps only the location of the bytes, so they are written once, also during a long outage. |

The first three were rejected on paper and not measured.

Drafts, records and the hub's formats did not change: a logged segment is still a segment, whose first blocks are read from the log.
Repair, catch-up, uploads and write-through therefore run the old code. A standby of the last release already refused to follow a newer
primary, so nothing had to be negotiated. One uncommitted save could keep everybody's garbage, so sparse log files are compacted.

Calls to the standby now overlap and carry each batch once; one that overtakes its predecessor waits for it. Write-opens that arrive during
a confirmation share the next. A batch that nobody waits for is fsynced after 5 ms.

## Gains

Six one-office clusters ran side by side on an 8-core virtual machine, with their links cut, and took turns five times. Operations a second, median (range).
Each row adds to the one above. The host took 14 to 27% of the processor time in other runs, so differences under a quarter mean little.

| Change | Fsynced 50 kB, 32 users | Write-opens, 32 users | Write-opens, alone | 4 kB copied in, alone | 4 MB by rename |
|---|---|---|---|---|---|
| None | 696 (482-867) | 2,227 (1,823-2,768) | 565 (415-897) | 139 (108-158) | 32 (23-37) |
| The log, and the three changes above (`43a62a8`) | 998 (753-1,154) | 2,877 (2,063-3,278) | 641 (434-1,053) | 245 (153-316) | 33 (27-38) |
| No pair mutex in reads of the catalog and the mode; a hash table as the row cache | 956 (877-1,214) | 3,090 (2,058-3,229) | 591 (420-1,138) | 261 (145-325) | 32 (27-45) |
| Small calls on one stream; fsyncs from 512 KiB on during a write | 1,013 (899-1,132) | 2,746 (2,196-3,120) | 725 (598-1,044) | 253 (171-371) | 33 (30-47) |
| The plain disk | 11,257 | | | 19,613 | 126 |

`leasefs-bench write-path` measures the same with the link up, three hub nodes and two offices on the machine.

## What remains

I expected the fsyncs to limit 32 users. They did not. An execution trace shows 14,600 waits a second for the file system's one mutex, about 19
for each save, and most of a save's time in them. The mutex is busy with real work for about 40% of the time, spread thinly: a save applies
six or more batches, and each encodes its records and the pair's state. The rest looked like hand-overs to sleeping goroutines.

| Tried | Result |
|---|---|
| A mutex that running goroutines can take ahead of sleeping ones | 974 (875-1,304) saves a second against 1,145 (857-1,244). Not kept. |
| `GOGC=800` | 615 against 715, one run each. Not kept. |

Saves by 32 users are thus still 11 times slower than this disk, and write-opens reach 3,000 a second. More needs fewer batches and lock acquisitions
for each operation, or a mutex per directory. A 4 MB save still creates a segment file, and takes 30 ms against 8 ms; both filers and the emulated LAN copy its bytes.

## A flipped bit is not a torn write

The first format had one checksum for an entry. The test that flips a bit of an uncommitted save then failed: the filer set its whole
store aside, and with the link down an empty machine does not count. Records and bytes now have separate checksums, so the partner repairs the bytes.
The test still failed on the standby, where the damaged entry was the last and looked torn. Keeping such an entry would be wrong after a real
power loss, because its record replaces an acknowledged one. An empty entry, written without an fsync after each fsync, tells the two apart.

## Failover with a backlog

A new primary acknowledged nothing until the hub had the record of every uncommitted save, page by page: 12 s for 50,000. The hub can use such a record
only with its bytes, which were already sent later. Now the record is too. From the kill to the next acknowledged save took 2.3 s with 50,000 saves (one run, 100 ms).

## Larger saves

They gained nothing. In `leasefs-bench morning-peak --offices 4 --opens 300 --duration 60s --mean-size 4MB`, 81 saves had a median of 44 ms before and
46 ms after, and the slowest took 335 and 342 ms (one run each). The tree has files of up to 66 MB, and a large save runs at about 380 MB/s on the test machine.

Beside a 2 GB save, a fsynced 50 kB save had a median of 38 and 34 ms before and 20 and 18 ms after, and a p99 of 76 and 85 ms before and 59 and 55 ms after.
