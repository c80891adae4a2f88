# The floor of a small operation

## Problem

Small saves, write-opens and SMB workloads [missed their targets](local-server.md), and [tuning the mutex](mutex-handover.md) had not been enough.

## Floors

The promises fix what each operation must wait for. A write-open needs a round trip to the standby. A save, a rename and a deletion need a round trip and an fsync on each filer.
On the virtual machine with 8 cores that all figures here come from, in a quiet hour:

| Step | Time |
|---|---|
| A FUSE request that the [polling worker](fuse-request-loop.md) reads | 0.05 ms |
| A round trip through the link emulator's process: four wake-ups of idle processes | about 0.3 ms |
| An fdatasync of 4 KiB | 0.23 ms |

| Operation | Requests | Round trips | Fsyncs in sequence | Floor |
|---|---|---|---|---|
| Write-open and close | 3 | 1 | 0 | 0.45 ms |
| Copying in 4 kB | 4 | 2 | 1 | 1.0 ms |
| Word's save, under the directory's lock: a creation, two renames and a deletion | about 14 | 4 | 3 | 2.6 ms |
| An entry of an SMB listing | 1 | 0 | 0 | 0.025 to 0.05 ms, beside default Samba's 0.02 ms |
| The first 2,000 operations of NetBench | 7,300 | about 700 | about 400 | 0.7 s, beside default Samba's 0.6 to 1.1 s |

So a listing cannot reach 1.5 times default Samba's time on the test machine while DOS attributes are stored.

The machine's speed changed by up to three times within an hour: one build made 805 write-opens a second alone, and later 324. Only builds that took turns can be compared.

## Calls to the standby

Within gRPC a call passed through four goroutines on each filer, and a save's call was too large for the shared stream. The pair's connection now carries plain frames,
which the caller and the handler write themselves (9ce67d0). The TLS handshake selects that protocol, so an earlier release still gets gRPC.

I also found that LAN connections inherited BBR from the host, and expected its pacing to delay calls. Reno made no measurable difference for small ones.

## The log's fsync

The log's files were preallocated. An fdatasync of such a file also converts its extents:

| Write and fdatasync | Preallocated | Written before | Written before, `O_DIRECT` and `O_DSYNC` |
|---|---|---|---|
| 4 KiB | 917 µs | 227 µs | 410 µs |
| 64 KiB | 1,176 µs | 474 µs | 501 µs |
| 1 MiB | 2,156 µs | 946 µs | 1,241 µs |

Only recycled files were fast, and none is recycled while its saves are uncommitted. A new file is now filled with zeros in the background, which doubles the bytes written while a backlog grows.
Logged records also wait in memory until their file is full, where most are replaced, so Pebble's write is off a save's path. After a crash the filer replays up to a file or two (9fec9f6).

## Gains

Clusters took five turns in a slow hour. Each row adds to the one above, and all have the new request loop. Operations a second, median (range):

| Change | Write-open, alone | 4 kB copied in, alone |
|---|---|---|
| None | 416 (351-481) | 135 (109-146) |
| The direct connection, with Reno | 445 (419-520) | 139 (121-172) |
| Zero-filled log files | 486 (363-591) | 147 (133-160) |
| Records wait in memory | 447 (397-508) | 151 (126-162) |

Each step is within the noise; together they are about 10%. In another run the direct connection raised write-opens from 255 to 286 alone, and from 3,630 to 4,200 with 32 users.
I had expected far more. Goroutines that wake each other stay on one thread, so gRPC's hops were cheap beside the wake-ups of whole processes.

Two changes shortened the time under the mutex, and were not timed by themselves. Reading `CLOCK_BOOTTIME` by system call was 12% of the handlers' profile for write-opens (cc2418d).
Encoding the edit session's record was 11%, and its head is now encoded once instead of three times (417d085).

a0a6348 and b4fd5f7 with 2f62c6e applied then ran three times in turn. The second also has other changes of that time, such as those to large saves.

| `leasefs-bench` scenario | Before | After |
|---|---|---|
| `shared-directory --cycles 4`, p99 save in ms | 968, 641, 1,316 | 89, 301, 218 |
| `write-path`, a write-open alone in ms | 2.5, 1.8, 1.9 | 0.70, 1.05, 0.68 |
| Write-opens a second | 4,220, 3,090, 4,250 | 6,320, 4,920, 5,730 |
| A 4 kB copy in ms | 6.6, 7.3, 5.3 | 3.2, 4.3, 3.5 |
| Fsynced 50 kB saves a second, new files | 767, 640, 845 | 1,447, 893, 1,231 |
| The same, existing files | 561, 500, 639 | 1,046, 730, 925 |
| `netbench --operations 2000`, times slower with one client | 3.9, 4.2, 4.4 | 3.0, 3.1, 3.5 |
| With ten | 5.1, 6.9, 5.6 | 5.0, 5.8, 5.5 |
| `repeat-open --smb`, median in ms | 5.8, 5.6, 3.6 | 4.2, 3.6, 4.0 |
| Its p99 | 10.6, 8.1, 6.6 | 8.6, 7.1, 9.5 |
| `listings`, times slower over SMB | 3.2, 3.6, 3.3 | 3.3, 3.7, 3.2 |

The shared directory is near saturation, so its p99 follows the machine's speed. The [final runs](../docs/benchmarks.md#small-operations) gave 593 to 818 ms. I suspected a later commit,
but the build of the table above then took 625 and 456 ms, and the final one 443 ms between those two runs.

## What did not help

| Change | Write-opens, 32 users |
|---|---|
| None | 3,800 (3,300-4,240) |
| Up to three waiters spin for the mutex | 3,200 (3,120-3,340) |
| `GOMAXPROCS=4` | 3,780 (3,550-4,160) |
| `GOGC=600` | 3,140 (2,590-3,810) |

Polling the socket for the standby's response (5c46451, removed in 2fb1375) raised one user's write-opens from 1,014 to 1,130 a second and copies from 318 to 337, in nine turns.
With a standby that polls too they were 1,192 and 351. NetBench did not change in three alternating runs, and each filer would spend a core.

With the polling FUSE worker, `smbd async dosmode = no` no longer matters: 333 against 313 ms for 5,000 entries.

Twice as many small commits in flight did not speed up a drain (80.3% of the link against 80.6%, with 16,000 files). The link is already full: a file of 4,000 bytes takes 4,700 on it, so the ceiling is 85%.

## NetBench with many clients

With 20 clients the machine is 77% busy: 27% for the primary, 8% for the standby, 18% for the three hub nodes, 13% for Samba and 7% for the clients. No function of the filer
takes over 1.5%. Four alternating runs with ten clients gave these times over default Samba's:

| Change | Runs |
|---|---|
| None | 4.7, 5.5, 6.0, 5.3 |
| Extended attributes cached outside the mutex (b06f0a8 again); the rows below include it | 5.6, 5.7, 5.4, 5.1 |
| `GOGC=400` | 5.2, 6.2, 5.2, 5.0 |
| No yield after the mutex is unlocked | 7.0, 5.2, 6.4, 5.7 |
| No file is committed during the run | 4.4, 4.1, 5.1, 4.7 |

The second row removes a third of the mutex's acquisitions, so I did not go on to split the mutex. The last shows that uploads and the hub are a fifth of the time.
The rest is the CPU time of the wake-ups, on cores that default Samba has to itself. None of these changes was kept.
