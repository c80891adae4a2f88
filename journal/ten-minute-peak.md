# Getting through ten minutes

## Problem

The [first ten-minute peak](final-measurements.md) had a p99 open wait of 70 s. It also took 48 minutes, so it could not be repeated.

## A shorter experiment

Seeding and checking went through the packet emulator, and a hub machine could send only about 200 Mbit/s in packets of 1,500 bytes. `--direct-seeding` bypasses the emulator until
the run starts. On a network with large frames, seeding 121 GB fell from 19 minutes to under 8. Large frames also spare the hub machines most of the packets to the bucket and between
replicas. Between offices and the hub, the run still has packets of 1,500 bytes. The hub has eight nodes instead of three. **Part of the gain below is therefore the test bed's**,
and I did not run the old build on the new one.

## A second collapse, with another cause

Six offices with the traffic of the six busiest (2716d57, seed 43, 11,100 write-opens, both failures) had a p99 of 20.7 s against an ideal of 0.9. It was stopped during its final check.

| Finding | Cause | Change |
|---|---|---|
| Repeat opens downloaded their files, and the link was overloaded from the failover on | Two offices used more than the default cache of 10 GiB. A cache that is three quarters full also stops most prefetch. | The runs pass a larger `--cache-size`, as the sizing rule in the manual demands. The first run probably had this fault too. |
| Write-opens of cached files took up to 204 s in the open call, and the kernel reported hung `smbd` processes in `invalidate_inode_pages2_range` | A write-open without `FOPEN_KEEP_CACHE` drops the file's pages, and so waits for any read that is downloading into them. That stalls the client's whole connection. | 99e7a68 keeps the pages. The handle bypasses them anyway. |
| Downloads stalled after the hub node failed | The two others had 2 cores each. | Larger hub machines |

I had taken the slow repeat opens for a standby whose cache lagged. Both caches were simply full.

## Forty offices

At 99e7a68, seed 81, the p99 wait was 1,186 ms against an ideal of 495, the absolute time 2,065 ms (2,448), and the worst office 3,172 ms (1,286). The run was stopped before its final check.
To meet the target, at most 300 write-opens may wait for over 620 ms. There were 1,047:

| Count | Largest part |
|---|---|
| 399 | Queueing on the downlink, mostly in the three offices whose links left little time for prefetch. They found under a fifth of the unseen files cached for most of the run, and small offices about three quarters. |
| 242 | The busiest office after it lost a filer |
| 189 | The open call. A first open took a median of 80 ms more than its round trip, and about 30 ms on one quiet machine. |
| 78 | Reading a cached file of 30 to 150 MB over SMB, on 2 cores that also run the standby, the clients and the emulator |
| 67 | Samba's retry after one second, [on a connection that had other work](safe-defaults.md) |
| 49 | An idle or slow downlink |
| 23 | The ten seconds after the hub node failed |

A filer without a standby sends one update to the hub at a time. Each step of a save waits for the update in progress and then for its own, and a save by rename has six such steps.
Its median save took 1.3 to 3 s here, and 0.8 s on one quiet machine at 30 ms. I first thought that an update waited for other users' uploads, but bytes are uploaded before their record is applied.
Overlapping the updates would save up to a third, and was not built.

The hub machines were 50 to 85% busy, mostly with MinIO and the machines' network tunnels. Each batch of a file goes to another hub node, which read the start of the pack with its index,
although most batches lie further in. cf9ac5c omits that for prefetch. I did not time it by itself.

## The second run was twice as slow

At 16241de, seed 82, on other machines, the p99 wait was 2,581 ms. From the first minute and in the four offices that I examined, the downlink was idle for about a quarter of the time of an
unseen file's open, against a tenth before. A first open took a median of 150 ms more than its round trip. So the hub, the bucket or their network was slower. Seeding 25,000 small files had
also taken 91 s instead of 22. I did not separate slower machines from a regression between the two commits.

The [throttle](shared-bottleneck.md) reacts only to a queue on the probes' path, so prefetch probably kept a slow bucket busy. Next to try: throttle on late deliveries too.
Of 58 GB downloaded, 19 GB were unused prefetch and overhead.

I interrupted the final check after 7 GB. The report then counted 46 failed operations. The 20 that it lists are reads of that check, probably those in progress when the nodes shut down.

## An office that never caught up

That check first waited for seven minutes, for the office that had reconnected. Its saves were committed, but it had downloaded 10 GB, and had 273 requests for pages of the change feed
in flight. I cut its link to let the check begin. The check of the six offices had been slow too, and I had put that down to its size without looking.

A watch that had delivered nothing for 2 s counted as lost, and was repeated. After a long outage, 16 shards each ask for a page of 1 MiB, which takes 2.7 s at 50 Mbit/s.
The copies delayed the next pages, which caused more copies. `TestCatchUpOnASlowLinkDoesNotMultiplyItsRequests` needs 64 pages:

| Pages sent, if one takes | 0.2 s | 1 s | 3 s |
|---|---|---|---|
| Before | 81 | 1,006 | 3,056 |
| Any shard's response counts as progress, and each copy doubles its shard's timeout | 64 | 64 | 665 |
| **A watch is repeated if a later one has overtaken it. In a silence only one shard probes, at doubling intervals** (88bf409) | 64 | 64 | 64 |

The fix has not run on separate machines. The hub node with that office's control connection grew to 7.6 GB, against a median of 1.2 GB. It bounds the number of a connection's
unsent responses, but not their bytes. That is still so.
