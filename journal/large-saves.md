# Saves and cached reads of several megabytes

## Problem

With 20 offices on one machine, the p99 save was 436 ms against the baseline's 171, the p99 repeat open 93 against 75, and the CPU time 1.56 times as much.
Over SMB on machines with 2 cores, the p99 save was 800 to 1,590 ms. I profiled whole machines with `perf record -a -g`, since a Go profile shows neither the
kernel nor the other processes.

## Causes

I expected hashing and compression. In a 30 s peak with five offices, SHA-256, sketches, chunk boundaries and zstd's dictionaries together took under 1 of the primaries' 33 CPU seconds.

| Finding at `a0a6348` | Evidence |
|---|---|
| Most CPU time goes to small messages and the wake-ups of threads | The scheduler took 6.6 s of those 33, and gRPC's readers and writers 6.1 s. |
| Links without loss had [mirrors](control-under-loss.md), which triple each small message | They were in the profile. The losses were probably in the loopback sockets of the emulator's proxy. The emulator took 17.8 s against the baseline's 10.1. |
| A new page costs this virtual machine several times the copy into it | `dd` of 1 GB with an fsync ran at 251 MB/s, and again at 1.9 GB/s. Page allocation was 85% of a buffered write's time. |
| gRPC and protobuf copied each block for the standby about five times more than TLS needs, and allocated it once | Read from their source. |
| The upload of a file above 4 MiB began during its save | It shared the cores. |
| Over SMB, signing was most of a cached read | Of 5 ms per MB, go-smb2's AES-CMAC took 2.2 and Samba's 1.2. |
| Two cores saturate | Two offices, the hub and the clients on 2 cores, with 200 write-opens of 4 MB in 30 s, had a median save of 4.4 s. The client and the emulator took 27% of the CPU time. The pairs' machines in the large peak also run those two, and both filers; I did not profile them. |
| A few repeat opens take a round trip | 3 of 404 were of files whose lease had [returned after two moves](term-and-early-return.md). I kept that rule. |

## Roofline

The benchmark's client writes and fsyncs two copies of 20 MB on the plain disk in 33 ms, and reads and verifies one in 7 ms. Those are the floors on one machine, and include
the client's own work. A real pair also needs the LAN: 16 ms at 10 Gbit/s, and 160 ms at 1 Gbit/s.

Before its acknowledgement, a saved byte is now copied seven times on the primary: from FUSE, into blocks, into the page cache and back, into TLS, the write buffer and the socket.
The standby copies it three times. It gets three CRCs, one encryption and one decryption, and one write on each disk. A cached byte gets two copies and one CRC.

## Each change

`leasefs-bench drawings` on 8 cores: the median save of 20 MB through the mount, in milliseconds, in three alternating runs. Each row adds to the one above.
The first run had the flags `--files 15 --pause 400ms`, and the others `--files 11 --pause 200ms`.

| Build | Save |
|---|---|
| `555144a` | 113, 103, 111 |
| `a0a6348` | 101, 86, 99 |
| With the new FUSE loop, and records on a direct connection | 78, 78, 100 |
| Segments reuse the files of deleted ones (`190b1d1`) | 97, 76, 85 |
| The standby keeps no pages of its segments or its cache (`190b1d1`) | 108, 86, 96 |
| Blocks are attachments on a direct connection (`03574d5`) | 81, 66, 74 |
| The upload of an open file starts after 250 ms (`ed44f51`) | 76, 63, 61 |
| The emulated LAN allocates nothing (`4a022fa`). **This is the benchmark's gain.** | 65, 53, 54 |

**The two changes of `190b1d1` show no gain here, and the second costs about 10 ms.** This scenario frees pages just before it needs them again, so they are cheap. I kept both
because of the peak's profile, and did not measure them alone in a peak. Their price is up to 160 MiB of spare files, and a cache that is read from the disk after a failover.

| Other change | Its own effect |
|---|---|
| No mirrors within 1 ms of the peer (`b77fc99`) | The machine's CPU time in a peak of 8 offices fell from 146 to 128 s; the baseline took 133 (one run each). Only an office behind a TCP proxy, or beside the hub, gains this. |
| Whole chunks are read into the caller's buffer (`1a614c7`) | The removed copy was 22% of the read handler's CPU time. The time of a read did not measurably change. |
| Samba reads files above 256 KiB past the page cache (`b44ed6c`); an upload leaves one processor free (`c4017f7`) | Not measurable in one run each: on 2 cores the median save was 154, 147 and 134 ms, the slowest 494, 608 and 894, and the median repeat open 56, 62 and 62. |
| Not kept: a sketch loop unrolled four times | 1.47 against 1.33 GB/s. |

Direct I/O on the primary was not built. It needs a queue of writes in the background, and the upload would read from the disk.

## Encrypting SMB instead of signing it

Debian's Samba 4.17 offers no AES-GMAC signing, and neither does go-smb2. `server smb encrypt = desired` (`fcf69c4`) gives SMB 3.1.1 clients AES-GCM. One run each on 2 cores:

| | Signed | Encrypted |
|---|---|---|
| Samba's CPU time, ms per MB | 2.2 | 1.3 |
| The client's. **This is the benchmark's gain.** | 3.4 | 1.5 |
| Median and slowest save in a peak of two offices, ms | 134, 894 | 86, 276 |
| Median repeat open in that peak, ms | 62 | 32 |

So two thirds of the saved CPU time are the client's. `BenchmarkProtection` shows no gain in the throughput of one smbclient: about 600 MB/s either way. SMB 3.0 clients get AES-CCM, and
fall to 190 MB/s, which still fills a gigabit LAN. Windows was not tested.

## Result

`drawings --files 15 --pause 200ms --seed 72`, medians of three alternating runs in milliseconds. They include the benchmark's gains above, and all other changes between the commits.

| 20 MB | `a0a6348` | `546b482` | Floor |
|---|---|---|---|
| Save, mount, 8 cores | 95, 113, 117 | 51, 65, 66 | 33 |
| Write-open and read | 25, 25, 27 | 24, 28, 23 | 7 |
| Save, SMB, 2 cores | 416, 420, 451 | 171, 174, 232 | 36 |
| Write-open and read | 112, 129, 140 | 64, 51, 88 | 7 |

Cached reads through the mount did not get faster. The filers' CPU time for a whole edit fell by only 10 to 20%, and the hub's path was not changed.

[The comparison with the baseline](earlier-results.md#the-baseline-and-16241de) now seeds 40 offices reliably: 12 of 12 runs. The baseline was built with the emulator's new `stream.go`.
The run's CPU time is 0.88 of the baseline's.

## What remains

In one of the three final runs, the p99 save was 2,458 ms. From 9 to 12 s the one disk of all 85 nodes took 20 to 25 ms for a write, at about 380 MB/s. In the other two runs it wrote
440 to 535 MB/s at that point in under 1 ms. Three shorter runs of `fcf69c4` (25 s, seed 31) each had one such cluster of slow saves, without a record of the disk: their p99 saves were 1,608, 594 and 234 ms
against the baseline's 213, 178 and 178. The baseline never stalled that long in six runs.

I first suspected the kernel's periodic writeback, but `cachestat` showed at most 50 MB of dirty pages with 12 offices. The writes are probably prefetched chunks and the standbys' copies of them:
40 links at 6 MB/s, twice, are 480 MB/s. A real filer has a disk of its own for its 6 MB/s. Still, **cache writes do not yield to saves when a disk is slow.**
