# Staging: append-only segments that stream to the standby

## The problem

A save must be fsynced on two machines before it is acknowledged, a snapshot must not wait for a disk, and a draft is
stored in a replicated record on every save. Applications write at any offset and some call fsync every two seconds.

## The design, and what I did not build

A sparse copy of the file, written in place, makes a snapshot a copy and lets a torn write damage an acknowledged save.
So every write is appended, and a draft is a map of extents. Two copies of a segment differ only in length, which makes
replication idempotent and resumable by one number, and independent of the pair's epoch.

Checksums are per 4 KiB block, not per write, so that sequential writes merge into one extent and a small read verifies
little. A snapshot pads the last block instead of rewriting it later: a file that is appended to and synced often wastes
up to 4 KiB per save until compaction, but no acknowledged page is ever written again.

Segments belong to one file. One log for all files would share fsyncs, but one uncommitted save would then hold
everybody's garbage during an outage. The cost is a file creation and a directory fsync per save: 3.5 ms for 50 kB on
both machines, in process.

Extents beyond 16 go to a chain of records in the segment, restarted when it is twice the map. With 20,000 random 4 KiB
writes and a snapshot every 100, the draft stays under 1.5 kB and two segments, and the disk takes under 1.25 times the
bytes written (a test asserts all three).

## Overlapping the calls to the standby

Through a mount, both machines on one disk of an otherwise idle 32-core machine, `dd bs=1M conv=fsync`, three runs each,
alternating:

| Calls in flight per segment | 10 MiB (15 saves) | 1,000 MiB |
|---|---|---|
| 1 | 55 to 103 ms, median 63 | 1.88 to 2.00 s |
| 4 | 36 to 76 ms, median 46 | 1.79 to 1.83 s (580 MB/s) |

Two plain copies written to that disk at once take 0.86 to 1.14 s, so a large save reaches about 55% of the disk. I had
expected more from the overlap for large files, but several segments were already streaming in parallel there. I did not
profile the rest on an idle machine; on a busy one, most of the processor time was in system calls that copy pages and
in TLS.

The overlap needs the standby to accept blocks beyond a gap. That made a test of resumption fail, because after a crash
of the standby such blocks were sent and written twice. The sender now fills only the gap, and the standby skips what it
has. A failed fsync forgets the blocks beyond the gap, since the rewrite that follows does not cover them.

## Memory

Peak resident memory of the writing filer was 412 MB after a 500 MiB file and 450 MB after 5 GiB, on a 10 Gbit/s link: not
growing, but a reader later reached 540 MiB. My first guess, the buffers that `sync.Pool` keeps per processor, was
wrong: replacing the pools changed nothing. A heap profile showed the bytes in flight, held two or three times by gRPC
and protobuf, whenever a disk or a processor was slower than the link. The transfer pools now grow only while a
transfer takes less than twice the shortest, and the calls to the standby are bounded across segments. For 4 GiB the
writer then peaked at 391 MiB and the reader at 380 MiB.

## The standby's page cache

The first of five 2 GB hand-offs with 1% changed always took 16 s, and the others 9 to 10 s. I suspected the standbys, still copying
the seeded file into their caches. A kernel profile showed 22% of all processor time in the allocation of pages during the first
save, and 5% during the third. The virtual machine gets its memory from the host on first use: `dd` wrote 4 GB at 651 MB/s, and
again at 3.7 GB/s. The first save needed 4 GB of such memory, and later ones reused it.

Half of that was the standby's copy, which it never reads. It now drops a segment of 8 MiB or more from the page cache after each
fsync. On three 8-core machines that had been idle for 40 s, the slowest of three hand-offs went from 17.0, 15.6 and 16.5 s to 12.4,
12.7 and 13.8 s. The medians were 10.1, 9.1 and 9.5 s before and 10.1, 9.8 and 9.9 s after. With memory that had just been used, the
slowest were 9.5 to 12.4 s before and 8.8 to 10.1 s after. The primary keeps its copy, which the upload reads.
