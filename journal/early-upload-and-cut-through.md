# Uploading during the write, and downloading during the upload

## The problem

A hand-off is a save, an upload and a download. In sequence, a 2 GB file with every byte changed takes twice the link's
320 s, and one with 1% changed waits for 2 GB to be hashed after the close.

## One mechanism

An upload records checkpoints: "this manifest is durable and equals the first N bytes of this extent map". Segments never
change, so a later upload compares two extent maps and skips what is the same, without reading it. That one idea gives
resumption (also of files larger than the cache), cheap repeated saves of a file that stays open, the upload during the
write (passes at the lowest priority, whose only result is a checkpoint), and cut-through (the checkpoint's manifest goes
to the waiting office, which prefetches it like any version).

I first meant to pass pack IDs to the waiting office. That needs a call to list a pack, and would download chunks that
the office has. A partial manifest needs nothing from the blob service and gets deltas for free. It costs one more index
chunk or two per pack: 0.39% overhead for 200 MB in all.

## Each gain by itself

Two offices at 100 ms and 50 Mbit/s, real mounts, random bytes, from the start of the save to the last byte compared in
the other office. Three runs each, alternating. These ran in memory on a machine with a load average of 170 to 350 on 32
cores, so only the time that the link determines is reliable.

| Variant | 40 MB, all changed (floor 6.4 s) | 200 MB, 1% changed: from the close to the other office's open |
|---|---|---|
| Everything | 8.7, 9.0, 9.2 s | 0.5, 0.8, 0.9 s |
| No cut-through | 13.5, 13.7, 14.6 s | 0.7, 0.8, 0.8 s |
| No upload during the write | 8.7, 9.0, 9.3 s | 1.7, 1.7, 2.3 s |
| No deltas | 8.9, 9.2, 9.2 s | 0.7, 0.9, 1.0 s |

2 GB with every byte changed took 345 s, 1.08 times the floor (one run, load 270). An earlier run took 379 s: the download
held only about 85% of the link and ended 50 s after the upload. I did not isolate the cause; it went away with changes to
the bulk client's estimates and to the transfer pools.

2 GB with 1% changed, against a target of 12 s. These runs did not alternate, and the load differed, so only the wait
from the close to the open is a fair comparison. None of the hand-offs here was timed on an idle machine.

| Variant | Load | Total | From the close to the open |
|---|---|---|---|
| Everything, in memory | 92 to 150 | 10.0, 11.2, 12.8 s | 1.3 to 1.5 s |
| No upload during the write, in memory | 64 to 474 | 23.2, 25.9, 28.1 s | 7.4 to 8.0 s |
| Everything, on one shared disk | 268, 332 | 11.5, 16.0 s | 0.6, 1.4 s |

The rest is the save (4.7 to 9.5 s) and the read through the mount (3.8 to 5.8 s), during which 20 MB download. Before
the calls to the standby overlapped and the root had shortcuts, two runs on disk at a load of about 55 took 17 s. The
200 MB hand-off, whose target is 4 s, took 2.2 to 2.5 s in memory at a load of 110, up to 4.2 s at 275, and 4.2 to 4.7 s
on disk at 550.

The upload during the write gains nothing when the link is the bottleneck, because the write is over in a moment. It
pays when hashing is.

## What failed

- The first cut-through took 11.5 s for 40 MB. The holder reported once a second and the waiter learned of it only when
  its 2 s poll ended. The hub now answers the waiter as soon as the partial manifest grows. The waiter still trails by
  about 13 MB.
- An upload that found its chunks already in flight from the early pass made no checkpoints of its own, so it reported
  nothing. Checkpoints now go to every upload of the lineage. I found this by reading, before measuring.
- Read-ahead skipped an extension of its window when four were pending, so a fast reader sometimes lost a round trip. A
  test in virtual time failed now and then. One goroutine now follows a target offset.
- With garbage collection, a reader joined a prefetch of an equal chunk in a pack that had been collected, and got its
  error. The fault test found it. The reader now retries with its own reference.

The commit de0d5fc has the store without these features, and db7b3b1 adds them.
