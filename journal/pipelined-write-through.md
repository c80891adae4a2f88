# Pipelined write-through

## Problem

Without a standby, at 250 ms and 50 Mbit/s, 20 users saved 50 kB by rename in 9.1 to 9.4 round trips (RTT), and 30 MB used 67% of the link. `leasefs-bench write-through` times each call:

| Median, in RTT | Write-open | fsync | Each rename | Save |
|---|---|---|---|---|
| Before | 1.65 | 3.1 | 2.1 | 8.9 |
| Several updates in flight | 1.17 | 2.1 | 1.04 | 5.4 |
| The record follows its packs | 1.4 | 1.17 | 1.07 | 4.8 |
| The opening is sent beside the lease request | 1.04 | 1.10 | 1.05 | **4.3** |

The floor is 4: each of the four calls needs the hub's answer. Each row is one run on a machine with a load of 30 to 70; the times are bound by the link.

## Several updates in flight

One update was in flight, so a call waited for that and then for its own. The registry ignores an update with an old sequence, so two in flight could lose the first.

- **Cumulative updates** need no change at the hub: each repeats all unacknowledged records. With 16 in flight that is a fifth of the link, and as much Raft log. Not built.
- **The leader waits until the predecessor is applied.** That allows one update for each Raft commit, 16 a second across regions. Not built.
- **The leader waits until the predecessor is submitted (chosen).** The state machine refuses a gap, so the wait affects no guarantee. An acceptance then also answers all earlier updates.

An update is sent beside others only if a caller waits for it, and at most 32 are spread over one RTT. After any failure all are given up, and their keys are sent again.
The first version left the opening of a write-open to the next awaited update, which cost 0.4 RTT once the pipeline was never empty.

The simulation does not catch an update that overtakes its predecessor (1,500 seeds), because the primary must then also lose its disk. The pair's tests catch it.

## The record follows its packs

[The plan](save-rooflines.md#part-b-pipelined-write-through) put the bytes into the update. They would be unpaced on the control connection, where a lost packet delays heartbeats, and it helps only small files. Not built.
Instead the packs stay on the bulk connections. When their last byte has left, the update names them, and the hub node waits until the object store has them. Later updates wait behind that lookup, so it is a trade-off:

| Median save of 20 users, ms | After the upload's answer | Always early (`3d7e988b`) |
|---|---|---|
| Directory on the local disk; the first without the earlier opening | 1,348 | 1,065 |
| S3 with 30 ms for each request | 1,336 | 1,165 |
| S3 with 200 ms | 1,521 | **2,134** |
| Local disk, 1% packet loss | 1,578 | 1,664 |

So since `f32c82df` the record goes early only while the median time to store a pack is below a quarter of the RTT. With 200 ms that gave 1,598 ms. I first used the maximum of seven samples, to cover packet loss too.
On a busy machine that switched the gain off, and under loss the difference was within the noise (1,760 ms).

One trap: if only the upload's answer is lost, the save is acknowledged and the filer still takes its bytes for unsent. Its next record must not reach the hub as part of the backlog, without bytes, while the first is deleted.

## Large saves

| 30 MB through the mount | Seconds | Of the link |
|---|---|---|
| Before | 7.1 | 67% |
| Passes start at 512 KiB and overlap | 6.5 | 74% |
| One confirmation for a creation, and the record follows its packs | 5.7 to 5.8 | 82 to 84% |

The link needs 4.8 s. I expected the rest in the upload, but the creation alone took 4 RTT: the dry run and the call each asked the shard and then stored the opening. It now takes 2, the grant and the opening.

A pass now begins when the previous one has handed over its chunks. It starts from the last durable checkpoint, and finds the chunks in flight by their hashes, so it waits for as many new bytes as are in flight.
The file system's own throttle is gone, and scattered writes count too. A writer may be ahead by what has become durable in the last 2 s, and at least 4 MiB. Three versions let it escape:

- The pacer's estimate of the link overshoots at the start. A writer was 54 MB ahead at 100 Mbit/s.
- An upload of a checkpoint of the same file stopped each pass, and a stopped pass forgot its bytes.
- One failed pack counted as a link that is down. It now takes two, so a writer waits about 8 s for a dead link.

## After a failover

In `failover --smb` with 3 offices, the slowest save in the office that lost its primary took 0.8 and 1.0 s beyond 1.3 times the link time of its changed bytes. That office is at 30 ms.
A third run, with 4 offices at a load of 220, took 5.3 s, and 1.8 s in the paired offices. Most of the former 16 to 20 s were probably the durable SMB writes, which are gone; I did not measure that change alone.

## What remains

- Over SMB the small save takes 6.5 RTT, and 30 MB reach 78 to 81% (100 MB: 91%). The marker before the first write costs one RTT. Samba's update of the write time, at a close after a flush, costs another.
  It could be left unawaited, but only a guess tells it from a time that the client has set.
- Writes of 4 KiB need one local fsync each. They fill the link only below 0.65 ms a write; at a load of 370 they took 3 ms, which is 21%.

## A backlog that forgot scattered writes

`TestWriterWithoutAStandbyKeepsTheLinkBusyAndTheBacklogShort` failed in a quarter of 240 runs, by the order of its goroutines: a close waited up to 9 s instead of at most 7.
A pass ended at the latest write if that was half of the new bytes. The backlog counts only the last pass, so it lost the writes beyond that offset. A pass now covers every write, and the longest of 183 closes took 5.4 s.

Repeated runs showed a second fault, in 15 of 40 with two processors. The retry after a stall began while earlier packs were in flight, shared them, and failed with them. That counted as a link that is down, and ended the back-pressure.
A retry now waits until every earlier pack has been answered, and 67 runs pass.
