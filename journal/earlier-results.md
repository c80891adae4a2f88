# Earlier results

The manual gives each figure once, in `docs/benchmarks.md`, from the current code. These figures stood on its pages before that. Each was measured at the commit
that it names, or else at `fd041ae` or earlier. They are kept for comparison, and because some runs needed a hundred machines or more.

## The benchmarks page

**Hardware.** All nodes and emulated links share one virtual machine: 32 AMD EPYC cores and one disk. Links are
50 Mbit/s. Figures are the median and (range) of three runs on an otherwise idle machine, with up to ten of the small
scenarios at once. A † marks one run on a machine that other work overloaded, at load averages of 100 to 600.
A ‡ marks a separate machine with 8 cores: three runs if a range is given, and otherwise one.

### Against the baseline

`leasefs-bench morning-peak --offices 40 --opens 3000 --duration 60s` is one minute at the rate of 30,000 write-opens in ten minutes,
with no uploads and no reconnection. The files are log-normal, with a mean of about 1 MB. The two commits ran alternately.

| Milliseconds | Baseline, `555144a` | `7ace5f3` | Floor |
|---|---|---|---|
| p99 open wait, all write-opens | 597 (579-600) | **425** (423-425) | |
| p99 open wait, repeat opens | 34 (33-35) | 24 (24-25) | one LAN round trip |
| p99 open wait, first opens | 1603 (1599-1657) | 655 (592-684) | 30-250 |
| p99 open wait, lease moves | 1001 (923-1039) | **604** (515-620) | 60-500 |
| p99 open wait, worst office | 1841 (1781-1927) | 791 (763-977) | |
| p99 open wait, read-only opens | 494 (493-500) | 302 (291-310) | 0-250 |
| p99.9 open wait | 1657 (1616-1687) | 684 (638-702) | |
| Maximum open wait | 2144 (2135-2341) | 1558 (791-1559) | |
| p99 absolute time | 1023 (981-1023) | 681 (678-690) | |
| Median save time | 51 (48-53) | 21 (21-23) | one fsync |
| p99 save time | 119 (111-132) | **204** (184-213) | |
| WAN MB up / down | 435 / 1117 | 257 / 1448 | |

### Other scenarios

Offices are 100 ms from the hub unless a row says otherwise.

| Command | Measure | Result | Floor | Target |
|---|---|---|---|---|
| `repeat-open` | Write-open and read of 50 kB, p99, link up / cut | 3.0 / 2.7 ms | LAN round trip | 5 ms |
| `first-open` | Uncached 50 kB at depth 8, 250 ms; the catalog has the name | 270 ms (270-274) | 258 ms | 500 ms |
| | Lease move between offices at 250 and 100 ms | 370 ms | 350 ms | 400 ms |
| `save` | 1 MB, worst of 40: link idle / saturated / cut | 32 / 23 / 22 ms | one fsync | 200 ms |
| | 10 MB, worst of 10: link idle / saturated / cut | 66 / 53 / 68 ms | | 200 ms |
| | 1 GB | 544 MB/s (510-553) | two plain copies: 361-883 MB/s | 300 MB/s |
| `hand-off` | 2 GB, every byte changed | 338 s ‡ | 320 s | 368 s |
| `delta-hand-off` | 200 MB, 1% changed | 2.36 s (2.27-2.44) | 0.52 s | 4 s |
| | WAN bytes over changed bytes, up / down | 1.10 / 1.07 | 1 | 1.5 |
| | 2 GB, 1% changed | 9.9 s; worst round **12.4-13.8 s** ‡ | 3.4 s | 12 s |
| `large-uploads` | Hand-off of 1 MB during three 2 GB uploads, which use 98.5% of the link | 0.95 s ‡ | 0.36 s | 1.5 s |
| | Growth of control round trips, p50 / p99 | 11 / 8 ms ‡ | 0 | 30 ms |
| `reconnect` | 25,000 leases usable after a 20-minute outage | 48 ms † | 0 | 2 s |
| | The same after expiry (`--lease-term 60s`) | 1.0 s † | | 2 s |
| | Drain of 2,500 files | 94% of the link † | 100% | 90% |
| | Write-open elsewhere of a file in the backlog | 0.85 s † | 0.22 s | |
| | Other offices' p99 over their calm p99, with `--outage 20s` | 1.00 (1.00-1.02) | 1 | 1.1 |
| | Ten offices at once (`--offices 10 --leases 3000 --outage 25s`), one run on ten machines: drain | 93% of the link | 100% | 90% |
| | The same: other offices' p99 over their calm p99 | 1.09 | 1 | 1.1 |
| `bursts` | At 250 ms: copy in 5,000 small files | 38-54 s ‡; each file's fsyncs, not the link | 0.25 s | |
| | Write-open and read 500 parts of 50 kB in name order | 5.4 s ‡ | 4.25 s | |
| | Probe 1,000 missing paths; list 40,000 entries | 0.27 s; 4.1 s ‡ | | |
| `lossy-link` | 250 ms, 1% loss: save and commit / read | 87-88% / 90-92% of the link ‡; no lease lost | 100% | 80% |
| `link-rates` | 10 Mbit/s: save and commit / read | 95% / 97% ‡ | 100% | 80% |
| | 1 Gbit/s | 81% / 92% ‡; with real TCP **45-82%** / 86-88% | 100% | 80% |
| | Half of 50 Mbit/s taken by other traffic | 94% / 96% of the rest ‡ | 100% | 80% |
| `failover --offices 8 --opens 600 --duration 60s --mean-size 500KB` | Longest open wait in the 15 s after a filer dies: its office / others | 1.4 / 0.6 s † | | |
| The same with `--victim hub` | After a hub node dies: p99 / maximum | 0.5 / 1.5 s † | | |

### Hub throughput

`leasefs-bench grants --hub-config FILE` sends single-name requests from 40 offices on 100,000 files to a test hub. A fifth need a recall, and half are
in one project. Each hub node has its own 8-core virtual machine, 3 to 5 ms from the others. The working set fits in the hub's caches.

| Hub nodes | Grants a second, three runs |
|---|---|
| 3 | 21,024 (19,753-21,354) |
| 5 | **23,249** (22,045-24,964); the target is 50,000 |
| 9 | 29,926 (29,207-30,524) |

A grant costs each replica about 245 µs of CPU, and a shard has five replicas from five nodes on, so the rate does not grow in proportion.
A single shard gives 10,499 (10,066-10,978) on 30,000 files.

### A tree of 50 million entries

`leasefs-scale` loaded metadata that describes 121 TB into three 6-core hub machines. Filers had their own machines and an
emulated link of 100 ms. The opens read no contents.

| Measure | Result |
|---|---|
| p99 write-open with a complete catalog | 129 ms (125-133); 128 (122-132) with 100,000 entries |
| The same while the catalog fills, which by calculation takes 3 to 30 hours | **410-600 ms** |
| A new filer serves after | 2.0-2.4 s |
| Refilling an empty hub node, one run | 9.3 minutes; the slowest open took 0.67 s |
| Rebuilding one node from the bucket, one run | 7.5 minutes |
| Hub memory: serving / restoring | 0.84 / 1.3 GB |

### Outside leasefs-bench

| Measure | Result | Source |
|---|---|---|
| Import of six 500 MiB files | 233 MB/s; `dd conv=fsync` reached 197 MB/s | `leasefs import` |
| Import of small files | 12,097 a second (11,809-12,334); 5,583 ‡ | `go test ./test/scale -run '^$' -benchtime 1x -bench Import` |
| Cache hits with a working set of three times the cache: steady / after a scan / after a failover | 66-78% / 76-82% / 57-84% | The same with `-bench Cache` |

### Misses and limits

- With real TCP (`dev up --packets`) at 250 ms, bulk transfers raise the p99 of control round trips by 33 ms (28-63), and by 79 to 118 ms with 1% loss.
  The target is 30 ms. The scenarios above use the stream emulator, except `lossy-link`.
- When a machine is starved of CPU and disk, filers lose contact with the hub and with each other, and write-opens are refused.
- Only the comparison with the baseline was measured at `7ace5f3`; the other figures are from earlier commits.
- Garbage collection, a complete `fsck` and the console have not run on 50 million entries.

## The baseline and 16241de

`morning-peak --offices 40 --opens 3000 --duration 60s --mean-size 2MB --users 150 --seed 74` works through the mounts, with all nodes and emulated links on one
machine with 32 cores and one disk. The commits ran alternately, three times each, and both were built with today's `wanem/stream.go`. The seed was not used for tuning.
The ideal p99 open wait is 391 ms.

| p99 in milliseconds, each run | Baseline, `555144a` | `16241de` |
|---|---|---|
| Open wait, all write-opens | 2,415, 2,425, 2,358 | 377, 367, **951** |
| Open wait, first opens | 5,305, 5,043, 5,648 | 2,437, 2,441, 2,444 |
| Open wait, lease moves | 3,228, 3,172, 2,969 | 453, 457, 1,214 |
| Open wait, worst office | 4,137, 4,368, 4,587 | 2,437, 2,441, 2,444 |
| Open wait, read-only opens | 2,101, 2,139, 2,123 | 243, 240, 249 |
| Open wait, repeat opens | 88, 74, 78 | 56, 58, 56 |
| Absolute time | 3,313, 3,206, 3,266 | 687, 688, 1,245 |
| Save | 333, 307, 325 | 97, 87, **2,458** |

In the third run the disk, which all 85 nodes share, [was saturated for several seconds](large-saves.md#what-remains).
The median save is 21 ms against 70, and a run takes 0.88 times the baseline's CPU time.

Three figures are worse than the baseline's in every run. The p99.9 repeat open is 263 ms against 177, because a lease returns to the hub when offices
[take turns](../docs/architecture.md#leases). The offices download 30% more, and the set-up takes 67 s against 51.

## Recovery times

Seconds until work resumes, over five failures each, on a local cluster of two idle offices at 100 ms and
50 Mbit/s (32-core AMD EPYC virtual machine, shared with other load):

| From | To | Target | Median | Maximum |
|---|---|---|---|---|
| Killing the primary | An acknowledged save | 3 | 1.07 | 1.08 |
| Pausing the primary | An acknowledged save | 3 | 2.03 | 2.04 |
| Killing the standby | An acknowledged save | 3 | 0.55 | 0.56 |
| Pausing the standby | An acknowledged save | 3 | 1.48 | 1.51 |
| Killing the hub node that leads the most shards | The last of 64 lease moves | 2 | 1.50 | 1.87 |
| Pausing that hub node | The last of 64 lease moves | 2 | 1.46 | 1.85 |
| The link's return after 20 s | The commit of a waiting save | 3 | 1.02 | 1.16 |

```sh
leasefs dev up --offices 2 --detach
go run ./cmd/leasefs-faults resume-times --outage 20s
```

The times exclude the move of a virtual IP address and an SMB client's reconnection.

From the fault to the next acknowledged 50 KB save, on `leasefs dev up --offices 1 --rtt 250ms`, on a busy
32-core machine. Each range covers three runs.

| Fault | Primary | Standby |
|---|---|---|
| `leasefs dev kill` | 2.06 to 2.12 s | 1.38 to 1.40 s |
| `leasefs dev pause` | 2.93 to 2.94 s | 2.22 to 2.42 s |

## The fault test

| Run | Faults | Acknowledged saves | Lost, torn or missing | Other findings |
|---|---|---|---|---|
| Ten local clusters of five offices, each on its own 4-core virtual machine | 2,080 in two runs | 70,487 | 0 | Two needless conflict copies; one directory rename failed with `ESTALE` |
| Ten virtual machines: three hub nodes, three pairs and MinIO, at emulated round trips of 30 to 250 ms | 44 power losses that drop unsynced writes, on one filer, both filers, one hub node or all; 3 cuts | 4,248 | 0 | None |

`fault-test.md` names the commit of each run.

## Across machines

**Real:** separate AMD EPYC virtual machines with their own disks, FUSE mounts, MinIO, and TCP at MTU 1,500 from filer to hub. **Emulated:** round trips of
30 to 250 ms, 0.1% loss each way, 50 Mbit/s and cuts, applied to IP packets on the filer's machine; and machine failures, by freezing and killing the process.
Clients use the mount, not SMB. The virtual network's tunnels take up to a quarter of a hub machine's CPU time, and the machines' speeds differ by up to a factor of two.
Hub nodes have 4 cores unless stated. Each row is one run with `--users 150 --up-flag=--loss=0.1%`. None had a violation, and only those at 2,000 write-opens a second had a failed operation.

### The firm

`busy-peak --mean-size 250kB --victim filer,hub` at `4ce4e4e`: 30,000 write-opens in ten minutes, three 2 GB uploads, a reconnection with 25,000 leases, and two failures.
Five hub nodes and 84 filers each had a machine; 68 of the filers had one core, and the others two or four.

| Open wait, milliseconds | p50 | p99 | p99.9 | Maximum |
|---|---|---|---|---|
| All write-opens | 16 | **483** | 862 | 2,169 |
| The same, absolute time | 16 | 533 | 1,231 | 2,524 |
| Repeat opens | 14 | 155 | 288 | 1,718 |
| First opens | 185 | 682 | 1,884 | 2,169 |
| Lease moves | 310 | **563** | 1,131 | 1,472 |
| 15 s after the filer's failure: its office | 112 | 2,290 | | 2,322 |
| The same: other offices | 12 | 445 | | 622 |
| 15 s after the hub node's failure | 13 | 548 | | 2,435 |

The worst office's p99 is 596 ms. Saves take 40 ms at the median and 505 ms at p99, which includes five minutes of the busiest office without a standby.

### More load

`morning-peak --mean-size 80kB --opens N --duration D` at `e0d5458`, with 40 offices. Five hub nodes and MinIO each had an 8-core machine. Each of the 80 filers had its own:
2 primaries with 8 cores, 8 with 4 and 30 with 2; standbys with 1 or 2.

| Write-opens a second | Duration | Open wait, p50 | p99 | p99.9 | Saves, p99 | Busiest hub machine | Failed operations |
|---|---|---|---|---|---|---|---|
| 50 | 60 s | 16 ms | **468 ms** | 534 ms | 146 ms | 32% CPU | 0 |
| 500 | 60 s | 19 ms | **493 ms** | 645 ms | 205 ms | 56% | 0 |
| 500 | 240 s | 20 ms | **487 ms** | 586 ms | 424 ms | 54% | 0 |
| 1,000 | 30 s | 35 ms | **641 ms** | 989 ms | 1.9 s | 68% | 0 |
| 2,000 | 15 s | 105 ms | **45 s** | 53 s | 16 s | 68% | 1 |
| 2,000 | 30 s | 262 ms | **54 s** | 63 s | 51 s | 72% | 1 |

Ten times the ordinary load raises p99 by 4 to 5%. At 2,000 a second **the network of MinIO's machine saturates**: its tunnel process takes up to 98% of a core, and the median
TCP round trip from a hub node to MinIO reaches 400 to 800 ms. Opens that need a download then wait over 20 s at the median. The last operation ends 45 to 65 s after the last arrival.
Because sessions last longer, 3 to 5% of the write-opens are correctly refused as open in another office; the percentiles omit them.

### More offices, and 4-core hub nodes

`morning-peak --mean-size 80kB` for 60 s; the last row for 30 s. With 400 offices, each pair shares a machine, which has one core for 339 of them.

| Offices | Write-opens a second | Hub nodes | p99 open wait | Hub CPU per office | Median link load | Busiest hub machine |
|---|---|---|---|---|---|---|
| 40 | 50 | 5 | 469 ms | 13% of a core | 0.75 Mbit/s | 58% CPU |
| 40 | 500 | 5 | **950 ms** | 22% | 5.6 Mbit/s | 89% |
| 400 | 50 | 5 | **597 ms** | 2.2% | 0.86 Mbit/s | 79% |
| 400 | 500 | 9 | **1,291 ms** | 4.0% | 3.5 Mbit/s | 94% |

With 4 cores, the hub's CPU saturates first. The median link carries little but the change feed, which grows with the whole firm's commits. The 40 primaries had at least two cores;
with one, p99 at 500 write-opens a second was 1,004 and 1,139 ms.

On one 32-core machine, with proxied links, three hub nodes and `--opens 600 --duration 90s`, p99 is 356 ms for 400 offices and 411 ms for 40. The 400 use 58% of the CPU
and 28 GB. Give each list entry at most 200 offices if the limit on open files is 20,000.

### Forty offices over SMB, with 0.1% loss

```sh
leasefs-bench busy-peak --smb --mean-size 4MB --largest-size 2GB --users 150 --outage 1s --victim filer,hub --direct-seeding \
  --up-flag=--loss=0.1% --up-flag=--cache-size=100GiB --machines FILE --seed SEED
```

This runs for ten minutes [across machines](../docs/development/scale.md) with real TCP: 30,000 write-opens with a mean of 4 MB, three 2 GB uploads, and an office that returns with
25,000 leased files after about 11 minutes. The busiest office loses a filer halfway, and a hub node fails later. Most pairs share one machine of 2 to 4 cores with their clients.
Eight hub nodes have 6 cores each, which also run MinIO. The machines' speeds vary between runs by up to two times. Each row is one run.

| Commit, seed | p99 open wait | Its ideal | p99 absolute time | Worst office's p99 wait | p99 save |
|---|---|---|---|---|---|
| `99e7a68`, 81 | **1,186 ms** | 495 ms | 2.1 s | **3.2 s** (ideal 1.3) | **1.0 s** with a standby |
| `16241de`, 82 | **2,581 ms** | 493 ms | **3.9 s** | **12.1 s** (ideal 1.3) | **0.5 s** with a standby; **5.0 s** in all |

The targets are 1.25 times the ideal, 3.3 s, twice the ideal in the worst office, and 150 ms for a save. The [journal](ten-minute-peak.md) divides the slow opens by cause.
Both runs were stopped before they had read back all saved files, so neither shows that no save was lost. The second reported no double grant, stale write-open, wrong refusal or corrupt read.

### Forty offices over SMB, with 1% loss

```sh
leasefs-bench busy-peak --smb --mean-size 4MB --importers 4 --users 150 --outage 1s --victim filer,hub --direct-seeding \
  --up-flag=--loss=1% --up-flag=--cache-size=9GiB --machines FILE --seed SEED
```

This runs for ten minutes [across machines](../docs/development/scale.md) with real TCP and UDP: 30,000 write-opens with a mean of 4 MB, three 2 GB uploads, and an office that returns with 25,000 leased files
after 8 to 10 minutes. The busiest office loses its primary halfway, and a hub node fails later. Nine hub nodes have 6 cores each, and MinIO has eight or nine machines of 2. A pair shares a machine of 4 cores with its clients;
the five busiest have one for each filer, and caches of 16 GiB. The hosts withheld a median of 8 to 16% of the CPU time, and up to 56%. Each column is one run, which read back every saved file and had no violation.

| Seconds | `9fec5a0e`, seed 91, `--largest-size 2GB` | About `9ee0d7fd`, seed 91 | `14a185cb`, seed 94 | Target |
|---|---|---|---|---|
| Median open wait | 0.034 | 0.035 | 0.035 | |
| p99 open wait | **1.35** | **1.28** | **1.04** | 1.1 times the ideal, plus a round trip |
| Its ideal; with a round trip for the loss | 0.47; 0.69 | 0.47; 0.69 | 0.55; 0.71 | |
| p99 absolute time (ideal) | 3.17 (2.37) | 2.60 (2.37) | 2.41 (2.64) | |
| p99.9 open wait (ideal) | **12.5** (5.2) | **12.4** (5.2) | **10.2** (6.0) | 2, which the links do not allow |
| Worst office's p99 wait (ideal) | **6.2** (1.1) | **3.0** (1.1) | **3.2** (1.5) | 1.25 times the ideal |
| Save with a standby, median and p99 | 0.07, **1.02** | 0.08, **1.13** | 0.08, **0.96** | 0.3 |

[The peak at full size](full-size-peak.md) has the phases, the load of the machines, and the causes of the slowest opens.

### 200 and 400 offices, shortly before 0.6.0

```sh
leasefs-bench failover --smb --offices 200 --opens 75000 --duration 5m --mean-size 1MB --importers 4 --users 140 --head-users 2000 --head-megabits 1000 \
  --victim filer,hub --direct-seeding --up-flag=--loss=1% --up-flag=--cache-size=SIZE --machines FILE --seed 92
```

This is a firm of 30,000 staff on 222 machines, at `1e036e20`. Nine hub nodes have 8 cores each, and can send about 0.5 Gbit/s each. Most pairs share a machine of 2 cores with their clients.
The tree has only the 75,000 files that are opened. Each column is one run, in which the hosts withheld a median of 11 to 15% of the CPU time. Neither lost a save, granted a file twice or returned a wrong byte.

| | Caches of 9 GiB | Caches of 75% of the working set |
|---|---|---|
| Median and p99 open wait; the ideal p99 is 0.36 s, or 0.57 s with a round trip | 0.03 s, **2.4 s** | 0.22 s, **31 s** |
| Wrong refusals, and failed operations, of 150,000 | 0, 0 | **89, 115** |
| Sent by the hub's machines | 2.1 Gbit/s | 3.2 Gbit/s, which saturates it |
| The hub's CPU time for each office | 9% of a core | 10% of a core |
| Until all 2,000 connections of the head office have returned from its failover | 22 s | 22 s |
| Samba's memory for each of them | 1.9 MB | 1.8 MB |

`morning-peak --offices 400 --opens 30000 --duration 60s --mean-size 80kB --users 150 --seed 93` has ten times the load of the firm, through the mounts and without loss. In one run at `ae8fac94`, eight offices shared each machine of 4 cores,
and saturated a tenth of those machines. The p99 open wait was **5.8 s** (ideal 0.36), and 0.9 s on the median machine. There were **5 wrong refusals**. The hub used 5.5% of a core for each office, and each office about 28%.

### 40 and 400 offices at the ordinary load

`morning-peak --offices N --opens 2000 --duration 40s --mean-size 80kB --users 150 --seed 61` ran once for each row at `a3219a7`, through the mounts and without packet loss.
Each of three hub nodes had a machine with 8 cores, and MinIO kept the bucket in memory.

| Offices | Filer machines with 8 cores | p99 open wait | Its ideal | p99 save | Cores per hub node |
|---|---|---|---|---|---|
| 40 | 4 | 384 ms | 360 ms | 35 ms | 1.2 |
| 400 | 14 | 409 ms | 364 ms | **304 ms** | 2.8 |

The open wait of 400 offices is 1.06 times that of 40, and the target is 1.15. The same comparison at ten times the load has not been run.

`morning-peak --offices 12 --opens 6000 --duration 10s --mean-size 80kB --users 150` gives each office 40 times its load, and saturates one machine with 8 cores.
Three runs at `5518ebc` had a p99 open wait of 13, 22 and 28 s, and no failed operation or wrong refusal. A run at `6b5b4ea` had **one wrong refusal**.

### Idle nodes

`--idle 60s` measures the cluster 170 s after the peak. On the loaded 32-core machine with `GOMAXPROCS=4`, after `--offices 2 --opens 300 --duration 20s --mean-size 200kB`:

| Filer | CPU | Private memory | Resident memory |
|---|---|---|---|
| Primary | 1.0% of a core | 38 MB | 70 MB |
| Standby | 0.5% | 21 MB | 50 MB |

A primary that has done no work has 45 MB resident. An idle office sends 610 and receives 710 bytes a second.

- Not measured: 500 write-opens a second for more than four minutes, 400 offices on 8-core hub nodes, and machines that are far apart.
- An overloaded bucket can fail operations. At 2,000 write-opens a second, one read returned `EHOSTUNREACH` and one creation of a lock file returned `ESTALE`.

## Peers

At `546b482`, the medians of three samples in one run with `--seed 71`, on an idle virtual machine with 8 cores:

| Milliseconds | leasefs mount | leasefs over SMB | Central Samba 4.17 | rclone 1.73 |
|---|---|---|---|---|
| Repeat write-open | 1.9 | 3.4 | 102 | 0.8 |
| Write-open after the other office's edit | 112 | 109 | 102 | 208 |
| The same, until 1 MB is read | 113 | 114 | 466 | 473 |
| Edit cycle, 1 MB | 19 | 36 | 1,960 | 739 |
| Edit cycle, 20 MB | 57 | 160 | 12,029 | 936 |
| Hand-off, 200 MB | 1,824 | 3,318 | 106,091 | 73,641 |
| Consecutive edit cycles of 1 MB during a 300 MB upload | 17 | 35 | 2,606 | 12 (slowest 3,355) |
| The same, 7 s apart | 18 | 40 | 2,551 | 3,243 |

The rest of this section is older. Times are in seconds: the median and (range) of five runs on five virtual machines with 8 AMD EPYC cores. Each run gives the median of
three samples. The four systems share the machine's cores and disk.

| | leasefs mount | leasefs over SMB | Central Samba 4.17 | rclone mount on S3 | Samba / leasefs mount | Target |
|---|---|---|---|---|---|---|
| Locks across offices | yes | yes | yes | no | | |
| Repeat write-open | 0.0033 (0.0021-0.0051) | 0.0076 | 0.107 | **0.0015** | 33 (21-49) | 20 |
| Write-open after the other office's edit | 0.216 (0.214-0.235) | 0.222 | **0.103** | 0.214 | 0.47 | |
| The same, until 1 MB is read | 0.220 (0.219-0.237) | 0.233 | 0.472 | 0.485 | 2.1 | |
| Edit cycle, 1 MB | 0.057 (0.031-0.077) | 0.120 | 2.00 | 0.78 | **35** (26-63) | 40 |
| Edit cycle, 20 MB | 0.27 (0.19-0.40) | 0.57 | 12.3 | 1.19 | 45 (31-64) | 20 |
| Edit cycles of 1 MB during a 300 MB upload, consecutive | 0.038 (0.031-0.079) | 0.097 | 2.53 | **0.014** (worst 3.37) | 67 (32-85) | 60 |
| The same, 7 s apart | 0.046 (0.027-0.066) | 0.074 | 2.60 | 3.25 | **56** (39-105) | 60 |
| Hand-off, 200 MB | 2.20 (2.15-2.98) | 6.30 | 108 | 74 | 49 (36-50) | 10 |

An edit cycle of leasefs does not use the link, so its ratios follow the speed of the machine. With no other system running, the
1 MB cycle takes 0.021 and 0.028 s on two of these machines, and 0.058 s on one whose host withholds a fifth of its processor time.

The SMB client is go-smb2, which has no cache and keeps one request in flight. Windows would read a large file from the central
server faster: at the full link rate, Samba's 20 MB cycle would take about 7.5 s and its hand-off about 66 s.

## SMB

`go test ./test/smb -run NONE -bench BareDisk -benchtime 1x -v`, on a busy 32-core AMD EPYC virtual machine that runs the client, both filers and the hub
on one disk. Medians of three alternating rounds, with the range.

| Operation | Bare disk | leasefs | Time ratio |
|---|---|---|---|
| Read-only open and close, 7 levels deep | 0.60 ms (0.58–0.60) | 1.46 ms (1.43–1.52) | 2.4 |
| Write-open and close | 0.66 ms (0.61–0.74) | 3.38 ms (3.24–3.68) | 5.2 |
| List 20,000 entries | 1.87 s (1.81–1.90) | 2.97 s (2.45–3.23) | 1.6 |
| Read 512 MiB, cached | 1.30 s (1.28–1.34) | 1.41 s (1.40–1.42) | 1.1 |
| Write, flush and close 512 MiB | 2.05 s (1.71–2.25) | 2.85 s (1.80–2.98) | 1.4 |

`go test ./test/smb -run NONE -bench LeaseMove -benchtime 1x -v` moves a lease between offices that are 200 ms from the hub. In three runs on the same
machine under other load, the open took 0.41–0.42 s on an idle connection. On a busy one it took 1.02 s, and no other request took more than 5 ms.

A write-open waits for the standby's confirmation, and a write is stored by both filers. The configuration reads DOS attributes in parallel, which
helps leasefs and slows the bare disk. Signing limits one connection to about 400 MB/s on both.

With client caching off, 493 of 500 smbtorture tests in 45 `smb2` suites gave the same result as on ext4.
In the keepalived test, the virtual IP moved 3 s after a filer was killed and 5 s after it froze.

## The console

This was measured after `fd041ae`, when the lists got their paging.

Measured with 25,000 leases of a cut-off office, 3,000 conflicts and a file with 2,000 versions, 100 ms and 50 Mbit/s from the hub. The
whole cluster ran on one busy 32-core AMD EPYC machine. Each figure is the range of three means of five requests.

```sh
go test ./test/console -run '^$' -bench LongLists -benchtime 5x -count 3 -timeout 20m
```

| Request | Page of 100 rows | Command, 100 rows | Command, long list |
|---|---|---|---|
| Locks | 0.20–0.22 s | 0.22 s | 10,000 rows: 0.90–0.95 s |
| Conflicts | 0.16–0.17 s | 0.17–0.19 s | 3,000 rows: 0.82–0.84 s |
| History | 0.22 s | 0.24–0.25 s | 2,000 rows: 0.50 s |
| Files | 0.22 s | | 310 rows: 0.26–0.27 s |

`conflicts resolve` takes 1.1 s, and downloading the oldest of the 2,000 versions 1.0 s.

## Memory for a large file

With a file of 4 GiB on an emulated 10 Gbit/s link, the writing filer's memory peaked at 445 MiB and the reading filer's at 381 MiB
(`LEASEFS_TEST_LARGE_FILE=4GiB go test ./test/posix -run Large -v`, on a busy 32-core AMD EPYC virtual machine).

## The link emulator

| | Streams | Packets |
|---|---|---|
| Set to 100 ms, 50 Mbit/s | 102 ms, 50.0 Mbit/s | 102 ms, 43.9 Mbit/s |
| Set to 10 ms, 1 Gbit/s | 12 ms, 1,000 Mbit/s | 12 ms, 950 Mbit/s |

The figures are one connection's payload over four seconds, slow start included, on a 32-core AMD EPYC
virtual machine: `go test ./internal/dev/wanem -run '^$' -bench . -benchtime 1x`.
