# The change feed costs offices times commits

## Problem

At the ordinary peak (50 write-opens a second, 40 pairs on separate machines) a hub node used 115% of a core and the median primary 17%, although that
office made one open a second. A third of its profile was the feed, and a fifth fsyncs. Every commit answered one poll per office, each poll
was forwarded to the shard's leader, and each answer was fsynced on both filers. `announce-barrier.md` had predicted 64,000 polls a second for 400 offices.

All figures are single runs on virtual machines whose speed varies by up to a factor of two, with 0.1% loss. Other changes to the hub and the transport
landed between the runs, so only steps 1 and 5 were measured nearly by themselves.

## Steps

| Step | Effect |
|---|---|
| 1. One poll for all shards, answered by a relay on the office's hub node (`f151b04`) | At ten times the load: p99 903 to 813 ms, hub CPU unchanged. At the ordinary load, with smaller files and no disturbances: primary 8%, hub node 90%. **Seeding 30,000 files took 135 s instead of 77.** |
| 2. Four polls in flight, answers 80 ms apart (`6defef6`) | Seeding 82 s. One poll is stop-and-wait, and every new name waits for the slowest office. |
| 3. Cursors forwarded when all of a node's offices have acknowledged, or after 50 ms (in both) | Not measured alone. Forwarding at once would batch almost nothing, since acknowledgements are spread over 220 ms. |
| 4. Catalog batches are fsynced lazily (`875e613`) | Measured with 5. Median read at ten times the load: 40 to 26 ms. p99 1,004 to 1,139 ms, so no gain there. |
| 5. A busy feed has its own connection (`a378ffd`) | Bytes down at the ordinary load: 502 to 242 MB a minute. The mirrors of the control connection had sent the feed three times. |

I expected the relay to halve the hub's CPU time with 40 offices. It did not: at ten times the load the largest item is applying commits, and at the ordinary load
it is the many small messages between hub nodes. Its gain shows with more offices: ten times as many cost 1.9 times the hub CPU (8.8 cores against 4.7). The old design
was not run with 400.

Steps 4 and 5 each brought a bug that a review found. A filer acknowledged a directory move that it could still lose in a crash (`5525b1b`), and the feed's connection
stayed on a hub node that was cut off from the others (`df96487`).

## False bursts

At ten times the load, the slowest opens were lease moves and even repeat opens of 1.5 s in shared directories, mostly in the first 15 s. The burst detector ignored the user, so three people
who opened files of a directory in quick succession looked like a program, and their office took every idle lease there. It now counts per user (`6cf9196`). A test shows the
mechanism; its share of those slow opens was not measured.

## What saturates now

| Load | Machines | p99 open wait | Busiest |
|---|---|---|---|
| 40 offices, 50 write-opens a second | Either set below | 468 and 469 ms | A hub machine, 49 to 58% |
| 40 offices, 500 | 5 hub nodes of 4 cores; most filers 1 core | 1,004 and 1,139 ms | Primaries at 80 to 90%, and a hub machine at 88% |
| 40 offices, 500 | Primaries with 2 cores | 950 ms | Hub machines at 63 to 91%, MinIO's at 84% |
| 400 offices, 50 | 5 hub nodes of 4 cores; a pair per machine | 597 ms | A hub machine, 79% |
| 400 offices, 500 | 9 hub nodes | 1,291 ms | A hub machine, 94% |

The hub's CPU saturates first. The process takes about 1.9 of a machine's 4 cores, and the virtual network's tunnels about 1 more. A fifth of the process is applying commits;
nothing else stands out. I sized the hub too small for this load; `load-saturation.md` repeats the run with 8 cores.
Repeat opens' p99 fell from 765 to 184 ms with the second core.

In the last two runs at 500 a second, a few offices' small downloads took 5 to 10 s while their links were mostly idle. I suspect that the pacer takes the saturated hub's jitter for a queue. Not traced.

Every office still receives every change: about 5 Mbit/s at ten times the load, and 1.2 Gbit/s from the hub to 400 offices. Sending only the directories that an office uses (option 2 of
`announce-barrier.md`) would remove that; `feed-subscriptions.md` has the attempt and why it was removed.

## 400 offices

`morning-peak --opens 2000 --duration 40s --mean-size 80kB --users 150 --seed 61` at a3219a7, through the mounts, with proxied links and no loss. Three hub nodes had 8 cores each, and MinIO,
in memory, 4. The filers shared machines of 8 cores: 14 for 400 offices, and 4 for 40. One run each.

| Offices | p99 open wait | Its ideal | p99 of first opens | p99 save | Cores per hub node | Busiest filer machine |
|---|---|---|---|---|---|---|
| 40 | 384 ms | 360 ms | 268 ms | 35 ms | 1.2 | 38% |
| 400 | 409 ms | 364 ms | 337 ms | 304 ms | 2.8 | 67% |

That is 1.06 times. The earlier 1.28 with 280 offices had 47 pairs on a machine and this run 29, so that miss was probably the test machines'.
One thing also changed in the product, and was not measured by itself. A hub node forwarded each heartbeat to each of 16 shards, which is 6,400 requests a second for 400 offices. It now
forwards them in rounds, at most 480 requests a second for three nodes (768e8a8). A hub node uses as many cores for 400 offices as it did for 280.

A longer interval between the feed's responses was not built: the hub was not saturated, and every new name would wait longer.

The first attempt stalled in the benchmark's warm-up, where all offices made one directory. With 40 offices that step took 31 s, and 9 s without the shared directory, on other machines.
Presumably each `mkdir` waits for its turn at the lease, although the name exists after the first. The product still does that.

**Ten times the load was not run.** The machine time for it was spent while the machines stood idle. Seeding, at a similar rate of commits, saturated the 14 filer machines while the hub's kept
a quarter idle, so by my estimate the run needs about 250 cores.
