# The memory and CPU time of a byte

## Problem

A download allocated 6.0 GB for each GB on the filer and 4.6 GB on the hub. A third of the filer's CPU time went to the garbage collector, because its live heap is small.
The figures are single runs of `leasefs-bench bulk --size 1GB` on a busy machine; [benchmarks](../docs/benchmarks.md#bulk-transfers) has the final ones.

## Decision

Each copy goes into a buffer of `core/bufferpool`, which has one owner. A buffer that is released too early would be a wrong answer, so the design prefers a copy, at about 0.1 s for each GB, to shared ownership.

- The hub's chunk cache copies in and out. Counting references between the cache and the streams would save one copy.
- Only a download's chunk has a count: its batch, the cache writer and the readers that wait for it. A reader that forgets to release it only makes garbage.
- The S3 client's transport can read a body after the call has returned, so the body is revoked at that point.
- Under the race detector a released buffer is overwritten.

| Change | Before | After |
|---|---|---|
| Frames, chunks, object reads and decryption: allocation of a download, filer | 6.0 GB | 0.23 GB |
| The same, hub; most of the rest fills three nodes' caches once | 4.6 GB | 0.45 GB |
| The same: CPU time of a download, filer | 13.3 s | 8.7 s |
| The same: allocation of an upload, hub | 5.3 GB | 1.3 GB |
| Encoded chunks, and a pack that is encoded only while it is sent: allocation of an upload, filer | 1.8 GB | 0.9 GB |

The standby's copies of the cache were half of a primary's allocation in the morning peak, and nearly all of a standby's. They are pooled too.

## The pool

| Free list | Result |
|---|---|
| `sync.Pool` | Without garbage there are few collections, so it kept the buffers of a burst. Primaries had 315 to 386 MB in a peak that follows its seeding, against 206 to 226. |
| At most 32 MiB | 278 MB, but the hub allocated 1.0 GB for each GB, since a reader's window is larger. |
| At most 256 MiB, and what has not been needed for 15 s is dropped | Chosen |

## What gained little

- One system call for a write of up to 128 KiB instead of one for each TLS record, and frames of 64 KiB: 9.6 to 9.1 s for each GB on the filer, which is within the noise, and nothing on the hub.
- Probing an idle link each 100 ms instead of 20: not measurable.
- An unrolled loop for the sketch: 1.05 GB/s before and after. Dropped.
- `GOGC=400` or `GOMAXPROCS=4` in the morning peak: 5 and 9% less CPU time on a primary. Not adopted.

## What remains

**The morning peak costs what it did**: 11% of a core for each primary, and 8.5% on the hub for each of four offices. At 3 MB/s for each office, bytes are only a quarter of that.
The rest is a flat profile of small messages: the scheduler's wake-ups 17%, gRPC's reader and writer 15 to 23%, FUSE 13%.

Of a downloaded GB's 8 to 9 s on the filer, SHA-256 takes 0.6 s, the sketch 0.9 s, the cache's writes 0.8 s, and TLS with its reads 0.8 s.
