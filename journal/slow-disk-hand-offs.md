# Transfers and saves on a disk that cannot keep up

This continues [the cache's writeback](cache-writeback.md) and [lease moves](lease-moves.md).

## Problem

An independent load overloaded one machine, and its opens that moved a lease had a p99 of 6.4 s. That load was not available, so I looked for such waits with one resource limited at a time.

Two offices, at 100 ms and 400 Mbit/s, hand on a file of 4 MB with every byte changed. Each filer has a loop device that is throttled to 25 MB/s. One office also saves 50 kB and 2 MB now and then.
Under the load *download* both read a large uncached file. Under *upload* both save files of 20 MB without end and prefetch each other's, which is more than the disks can take.
A move is the write-open and the read directly after a save. It took 8 to 25 s, and the filers' block profiles showed why:

| Wait | Why |
|---|---|
| Each step of an upload first flushed the queue of downloaded chunks | Equal chunks and the bases of deltas were found only on the disk. The queue was always full, and an awaited upload has eight steps. |
| A pack counted as stored only after its chunks were in the cache | It took turns with every other pack for the cache's mutex. |
| Each chunk of an awaited download waited for room in that queue | Behind one chunk of every other batch. |

## Changes

Each row adds to the one above. Seconds, median and maximum of one run of 16 s, or of 45 s with †, on a shared machine. The throttle decides the times.

| Change | Move, download | Move, upload |
|---|---|---|
| `ca4ebc32` | 7.9 and 7.9, of two moves | 3.4 and 25.5 † |
| Uploads use the queue too, lookups see it, and its memory is divided by priority (`d1a54baa`) | 0.9 and 1.1 | 1.6 and 4.8 |
| The writeback pauses for saves (`b2e47208`) | 1.1 and 1.4; 0.9 and 1.3 | 1.2 and **45** |
| That pause has a limit of 100 ms | | 1.0 and **45** † |
| Awaited chunks get seven of eight writes | | 0.8 and **23** † |
| A batch that nobody awaits reserves its memory before its request (`b3c890ca`, with the two rows above) | **2.5** and 2.9 | 0.8 and 1.7 † |
| Only those reservations follow the link's estimate (`03a79b66`) | 1.0 and 1.5 | 0.6 and 1.9 † |

**My guess about the 45 s was wrong.** I blamed the pause, and then the order of the writes. A dump of the goroutines showed the reader waiting for a grant of the pacer:
prefetch batches were blocked in their deliveries, so their undelivered bytes filled its window. Priorities had made that worse, since prefetch now waited longer.
So a delivery must not wait for anything that is less urgent than the link's other users. I kept both earlier changes for their reasoning, and did not measure the final code without them.

The 2.5 s came from pools that followed the link's estimate. Blocked deliveries lower that estimate, and a pool that has shrunk admits nothing until its excess is written. That is inferred from the fix's effect.

| Not built | Why not |
|---|---|
| Every batch reserves before its request | The pools would then reorder and limit awaited downloads on a fast disk too. |
| Deliveries never wait | The memory would be the sum of all readers' windows. |
| The pacer skips a class whose memory is full | It is the complete solution, also for a large awaited download, which still holds the window for about 0.3 s. It couples the cache to the pacer and its stall timers. |

## The pause for saves

A save by rename has five or more fsyncs in sequence, and each waited behind another range of the cache. The cache now leaves the disk to a save that has written during its last wait.
Under *download*, medians in ms of two runs, without the later rows:

| | 50 kB by rename | 2 MB by rename | 4 MB in place | MB read meanwhile |
|---|---|---|---|---|
| Without | 507, 497 | 881, 717 | 552, 625 | 876, 872 |
| With | 246, 259 | 422, 358 | 360, 319 | 866, 852 |

The final code had 315, 405 and 348. The throttle probably credits short pauses, so a real disk would lose more of the download. Under *upload* the small saves gain little, 284 against 222 ms, because they wait behind the large ones.

## Costs

- Chunks that wait for the disk had at most 64 MiB. They now have six pools of 16 MiB, and six for speculative batches, of 22 MB each at 50 Mbit/s and up to 96 MiB. Only a disk that is slower than the link fills them.
- An uploaded chunk is copied once more, and reaches the page cache after its commit instead of before. A process that [crashes in between](bugs/restart-drops-uncached-save.md) must download it again.

## Busy processors

These changes neither gain nor cost there. `morning-peak --smb --offices 8 --opens 400 --duration 20s --mean-size 2500kB --users 10` on four cores of an idle machine, three alternating runs, in ms:

| | `ca4ebc32` | With only these changes and Samba's |
|---|---|---|
| Lease moves, median; slowest | 305, 271, 277; 634, 662, 710 | 268, 307, 288; 729, 656, 707 |
| Saves, median; p99 | 168, 152, 135; 734, 871, 639 | 147, 179, 140; 500, 790, 643 |

On a machine whose disk other loads kept 60 to 77% busy, such runs followed those loads. The slowest move took 0.8 to 3.8 s or was refused before, and 1.4 to 13 s after.
The worst run had 9% steal time, and one removal of an owner file failed with a sharing violation in it. That was not traced.

With 12 offices on six cores, lease moves had a median of 0.39 s and a p99 of 0.81 s, nine tenths of it in the open call.
That run's profile is flat. Primaries took 39% of the CPU time, the hub 24%, standbys 13%, Samba 9%, the clients 8% and the emulator 7%. Of a primary's, Go's scheduler and its monitor thread took 20%,
FUSE requests with their sections about 25%, the log 5%, downloads 4% and the encoding of uploads 3%. I found no wait there that a priority would remove.
