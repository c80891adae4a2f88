# Cache eviction, pins and the standby's cache

## The problem

An office uses more than its cache holds, a backup or a search reads everything once, and a failover must not send the
whole office back to the 50 Mbit/s link.

## Layout

A file per chunk means 25,000 files for one 2 GB model. An index in Pebble stops the process when a write fails, and a
full disk must still drain. So chunks are appended to slabs, each with a small index file that is loaded into memory at
the start. Neither alternative was built. Nothing is fsynced; a record that fails its checksum is a miss.

Whole slabs are evicted in order of age, and chunks that a second open has used are first copied to a protected queue.
Uses are counted per open file, not per read: read-ahead and 128 KiB reads touch each chunk two or three times in one
pass, so a count of reads would protect every scan.

## A working set of three times the cache

Real processes and mounts, a cache of 256 MiB, 886 files of 768 MiB in all (log-normal, 50 kB to 8 MB), Zipf with
exponent 1, whole-file reads with the kernel's cache dropped, every byte compared. The scan reads 512 MiB once. The
figure is the share of the bytes read that did not cross the link. One run each, with the same sequence of reads.

| Phase (reads) | Two queues | One queue (FIFO) | Exact LRU, computed | Two queues, standby not warmed |
|---|---|---|---|---|
| Steady (1,000) | 78% | 73% | 77% | 78% |
| After the scan (200) | 76% | 48% | 48% | 76% |
| Steady again (300) | 75% | 68% | 69% | 75% |
| After a failover (200) | 84% | 64% | | 49% |

Holding exactly the most popular files would give 85%. The 84% is above the primary's own rate; with 200 reads I cannot
tell whether that is chance. The cache directory peaked at 96% of its limit.

## The same as a benchmark

That experiment was never committed. `BenchmarkCache` repeats it with a pinned directory of an eighth of the cache, and with uncommitted saves of 1.5 times the cache
during a cut. Its first run had a hit rate of 0.5%, and after the scan downloaded 2.3 times what it read. Eviction was not the cause: a burst of opens in one
directory fetched 256 MiB of its files ahead, whatever the size of the cache. That budget is now a fortieth of the cache, which is the same at the default size.

| Share of bytes from the cache | Three runs |
|---|---|
| Steady | 78%, 75%, 66% |
| After a scan of twice the cache | 82%, 78%, 76% |
| After the uncommitted saves have been uploaded | 83%, 76%, 65% |
| After a failover | 84%, 71%, 57% |
| The pinned directory after all that; after `unpin` and more reads | 100%; 0% |
| Peak size of either filer's cache, of its limit | 99.8%, 98.4%, 96.1% |

Each run draws its own file sizes, and the short phases have about 220 reads. Three earlier runs, in which popularity followed the order of the names, had steady rates of 63%, 80% and 82%.

## The standby

The primary announces each manifest that it uploads or reads, and the standby copies what it lacks over the LAN, pausing
for three times as long as it copies. The first version did not count those announcements as uses, so the standby's
cache was a FIFO, and a machine that had been away stayed cold until each file was opened again. It now counts them,
and on joining walks the primary's slabs.

## Pins

A pin has to hold on both machines, and from the first eviction after a restart, before the catalog or the link is up. I
first planned a list of manifests in a file of the cache, with its own replication. But the pair already retains the
draft of every record on both machines and at start-up. So each pinned file is a record with a pinned draft, and the
pair did not change. The price is that the manifests' roots stay in memory, hence the limit of 100,000 files.

Pins get half of the cache, and open files half of the rest. Slabs that are seven eighths pinned are passed over instead
of copied.

## What failed

On a full disk the cache had room for about 1 MB, but read-ahead was sized by the configured limit. Chunks were evicted
before they were read and fetched again: 156 MB downloaded for a file of 13.6 MB. No test failed; I found it because one
was slow under the race detector. Sizing the window by the space that is left still gave up to 20.7 MB, because the only
slab was evicted while it was being read. The newest slab now stays, and what does not fit goes to a small cache in
memory. The test now asserts the bytes.
