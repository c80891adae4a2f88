# The filer's cost is spread evenly, so only partitions can multiply its rate

This continues [the mutex's handover](mutex-handover.md) and [small SMB operations](smb-requests.md), and supersedes neither.

## Where the time goes

The counts and shares are of a primary at 45cd0b10, with 200 local clients that each reopen or overwrite four leased files. They come from `perf` and the allocation profile on a loaded machine.
The times and rates are medians of three runs on an idle one, with 1 and 300 clients.

| | Write-open and close | The same with a write of 50 kB and an fsync |
|---|---|---|
| One client: time; the primary's and the standby's CPU time | 1.6 ms; 1.4 and 0.7 ms | 5.4 ms; 4.9 and 2.2 ms |
| Many clients: rate; the same CPU times | 4,850 a second; 0.62 and 0.12 ms | 1,050 a second; 3.8 and 0.9 ms |
| FUSE requests, one client and many | 4.1 and 4.7 | 6.2 and 8.3 |
| Fsyncs on the primary, one client and many | 1.0 and 0.11 | 3.0 and 0.8 |
| Round trips to the standby that the client waits for | 1 | 2 |
| Context switches of the primary, one client and many | 34 and 6 | 95 and 33 |
| Allocations | 380, 51 kB | 1,550, 490 kB |
| **Under the mutex** | **36%, 0.22 ms** | **24%, 0.9 ms** |
| The FUSE device and its adapter | 31% | 11% |
| Chunks, compression, upload and both caches | | 24% |
| Go's scheduler and the growth of stacks | 10% | 9% |
| The log and Pebble | 6% | 8% |
| Garbage collection | 6% | 6% |
| Calls to the standby and the hub | 4% | 10% |
| Reads of records outside the mutex, staging and the rest | 6% | 9% |

**The roofline.** The rate is the inverse of the time under the mutex: 4,500 write-opens and 1,100 saves a second. With all 32 cores it would be 43,000 and 6,900, the standby included.
The targets allow 50 and 200 µs under one mutex, which is less than a quarter of the present time.

No part of that time is large. For a save, storing batches takes 22%, encoding and decoding 18%, and the commit 21%; these overlap. No other function's own work reaches 5%.
The flat profile consists of map lookups, allocations and copies, which suggests cache misses on data that was last used half a second ago.

NetBench with 50 clients is the same: the mutex is held for over 70% of the time, and 41 clients are inside the filer on average. About 10 of them wait for the standby or the disk. A read of an extended attribute, which waits only for the mutex, takes 14% of their time.

One client is bound by wake-ups instead. A save costs the standby 2.5 times the CPU time that it does in a batch.

## Changes

Each row adds to the one above. Three runs of 1.3 s on an idle machine, two clusters at a time; differences under 8% show nothing.

| Change | Write-opens a second, 8 clients | 300 clients | Saves a second, 300 clients |
|---|---|---|---|
| 45cd0b10 | 2,648, 2,720, 2,731 | 4,632, 4,850, 5,221 | 714, 1,054, 1,064 |
| The store caches only keys that were read, catalog entries stay decoded, FUSE buffers have their request's size, and three more callers use the combiner | 2,451, 2,468, 2,469 | 4,977, 5,187, 5,203 | 897, 1,071, 1,130 |
| **A section runs in a coroutine even if it finds the mutex free** | 2,664, 2,874, 2,926 | 5,025, 5,531, 5,568 | 1,098, 1,103, 1,196 |
| The third row, and `Unlock` yields to the combiner; not kept | 2,810, 3,003, 3,260 | 4,817, 5,169, 5,234 | 1,037, 1,041, 1,129 |
| The fourth row, and the holder first runs four waiting sections; not kept | 2,682, 2,778, 3,008 | 5,059, 5,209, 5,736 | 1,088, 1,097, 1,141 |
| The fourth row with `GOGC=400`; not kept | 2,683, 2,754, 3,124 | 4,171, 4,853, 4,951 | 963, 1,048, 1,092 |

Before the third row, a task that had once found the mutex free took it by a handover ever after, which leaves it unused during two thread switches. I expected such handovers to be NetBench's limit.
**That was wrong:** with 50 clients, the fourth and fifth rows only took it from 14.7 times Samba's time to 13.1 and 13.7.

### Polling without an idle core

In a peak on machines with four cores, polling the FUSE device was 18% of a primary's CPU time. It also delays: a poller that has yielded waits for a whole time slice, while a thread that wakes up preempts others.
A poll that loses its core for a millisecond now pauses all polling for a hundred times as long. With one client on four cores that also ran four busy loops, in three alternating runs that include the first three rows:

| | Without | With |
|---|---|---|
| Write-opens a second | 238, 247, 273 | 272, 287, 300 |
| The primary's CPU time for each, ms | 1.33, 1.36, 1.41 | 0.97, 1.02, 1.07 |
| Saves a second | 68, 71, 72 | 68, 81, 81 |

**It costs about 6% on an idle machine,** where a yield is sometimes long too, probably because Samba runs on that core. A save by rename took a median of 23.3 ms with the pause and 21.9 ms without, in six runs each.
I kept it, because it helps when an office is busy. Four more runs of each rule, on an idle machine:

| The polling pauses | Save by rename, idle cores, ms | Write-opens a second on four busy cores | Their CPU time, ms |
|---|---|---|---|
| **After one preemption** | 22.1 to 25.2 | 263 to 355 | 0.98 to 1.27 |
| After three among eight polls; not kept | 23.4 to 25.6 | 243 to 271 | 1.49 to 1.66 |
| Never | 21.3 to 23.3 | 249 to 267 | 1.50 to 1.57 |

### Result

Write-opens rose by 11% and saves by 14 to 22%. **No SMB figure improved:** NetBench with 50 clients took 13.8 s against 14.4 s, which is within the noise, and the save by rename got slower.

## Not built

| Option | The most that it could save under the mutex | Why not |
|---|---|---|
| Generated encoders for all messages | 10 to 15% of a save | Drafts are identified by the hash of their encoding, also between releases. |
| A hand-written encoder of the pair's state, which each batch stores | 3% | It would be a second definition of that format. |
| A hash table in place of the store's tree of pending writes | 4% | Each save scans its directory. |
| Apply batches on another goroutine | 20% | Every read of a record and every change of mode would have to wait for that queue. |
| One stored edit session fewer for a write-open | 7% of a write-open | It tells a failover that the open has returned. |

All of them together would give at most 1.7 times the rate. The targets need five or more partitions of the edge core, each with its own mutex and its own batches.

## A takeover with 250,000 leases

I expected the loading of the table to be the cost, as [before](failure-detection.md#the-list-of-leases). The hub's was five times as large: it read each lease with a lookup of its own.

| Step, CPU time on a loaded machine | Before | After | Change |
|---|---|---|---|
| The hub lists the office's leases | 2.7 s | 0.9 s | It scans adjacent records, and seeks again after 16 of other offices. The shards work in parallel. |
| The filer loads its table | 0.52 s | 0.33 s | It takes the key from the record's key, and sizes each directory's map once. Eight tasks then share that time. |
| It looks for inherited locks | 0.05 s | 0 | It selects directories. |
| It computes the digests | 0.09 s | 0.08 s | None. |

From a kill to a write-open took 1.8 s there before, 1.05 s with one task, and 0.96 s with eight. A freeze still misses its target, because 1.05 s pass even with few leases.
The rest would go if the hub kept each office's digests, and if the standby loaded the table while it waits for its silent primary.

## The memory of an idle filer

The kernel forgets a file only when the machine runs out of memory, and a filer has about 2 kB for each. The mount now asks it to forget files that have been unused for one to two minutes, if it knows more than 4,096.
That notification skips whatever is in use, but needs Linux 6.18. The older invalidation of a name also detaches descriptors from their paths, which Samba's requests are told apart by, so I did not use it.

With 250,000 leases on 83,000 files, the resident memory fell from 605 to 399 MB, and stays near 530 MB until the pruning. The live heap is then 160 MB: 74 for leases, 27 for pooled FUSE buffers and 21 for the chunk index.
It occupies 288 MB of spans, because the leases were allocated among a hundred times as much garbage. The target of 250 MB needs leases without pointers, in an array for each directory; callers keep pointers to them today.
