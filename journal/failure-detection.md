# How soon a failure is noticed

## Problem

At 100 ms, `resume-times` took 1.2 s from the kill of a primary to a save, and 2.1 s from its pause. A hub node's kill or pause stopped lease moves for 1.3 to 1.6 s.
With 250,000 leases a takeover took 5.2 s, in which the new primary downloaded 15 MB. A needless failover ends every open handle, so [shorter timeouts alone](starvation.md) would not do.

## The pair

| Option | Verdict |
|---|---|
| Let the transport report a closed connection | Not built. A probe after a short silence finds the closed port as soon, with no new path. |
| Tell a dead machine from a slow process by TCP's acknowledgements | Not built. A frozen process would keep the long timeout, and no proxy passes them on. |
| Mount and start Samba during the claim | Not built. A standby that is out of sync would serve reads without a label. |
| **Probe after 150 ms, and use the short timeout only while neither machine has lately been slow** | Chosen |

A refusal now ends the wait after 0.2 s instead of 0.55, and silence after 0.8 s instead of 1.4. After one late timer tick or message on either machine it is 1.4 s again, for 7 to 10 s.
The primary reports its own slowness, so that it still reaches the hub first when the LAN is cut.

**Cost.** A healthy primary that stalls for 0.7 to 1.2 s without warning now fails over. A working pair sends ten heartbeats a second instead of five.

A paused standby held a write-open for 3.4 to 5.4 s, although the primary had given it up after 1 s. I first blamed the adaptive timeout. The open was waiting inside its own call, which has the timeout of an fsync.
The end of a stream now cancels its calls (`TestFrozenStandbyEndsTheWaitOfAWriteOpen`).

Samba's identity is now stored when the process starts, not at the takeover, which had taken 250 ms from the claim to the first connection. I did not time that change by itself.

## The list of leases

| Option | Verdict |
|---|---|
| Skip the list if the standby was in sync | Not built. Grants in flight would stay unknown, and an old disk needs the list anyway. |
| Fetch it while serving | Not built. It would race with every grant and release. |
| **Send digests by directory, and list only where they differ** | Chosen. The result is that of the whole list, whatever the filer's history. |

The bytes no longer depend on the number of leases, but two scans do. With 250,000 leases at a load average of 100, loading the table took 0.5 s, and the hub's scan and the first write-open about as long.
A table that loads directories on demand, and the fence in the hub's index of holders, would remove them.

## The hub

Followers waited 1.1 s for each group. They now judge the leader's node: a refused call, or 0.5 s without any message unless it has lately been slow. One node's wrong guess costs nothing, since a majority must grant its pre-vote.

With that alone, two of three kills still took over 1.2 s. The followers noticed a kill 120 to 240 ms apart, which is about the stagger of their campaigns, so I infer split votes. Now a pre-vote makes its receiver call the leader,
a replica that grants one waits, and of two pre-candidates the later in rank yields.

| Until all groups have a leader, in simulated time, 40 seeds | Median | Maximum |
|---|---|---|
| Kill | 220 ms | 310 ms |
| Freeze | 460 ms | 510 ms |
| Freeze of one node in five | 430 ms | 500 ms |
| Freeze, with 80 ms between the nodes | 990 ms | 1,070 ms |

The last row is slow because a node has one call in flight to each peer.

A filer needs [0.8 to 1.7 s](connection-liveness.md) to leave a frozen node, since it cannot tell that from a lost packet. The other nodes can, and now tell it on every connection. It then drops those to that node that have been silent too.

**The slowest lease move did not get faster.** These are 64 moves that start at the failure, at 100 ms, in two to four runs each.

| | Before | After |
|---|---|---|
| Kill, moves over 1 s | About half | Up to a quarter |
| Kill, the last move | 1.2 to 1.5 s | 1.2 to 1.5 s |
| Freeze, the median | 1.3 s | 0.8 to 1.05 s |
| Freeze, the last move | 1.3 to 2.1 s | 0.9 to 1.7 s |

After a freeze, `resume-times` gave 1.3 to 1.5 s before and 1.8 s now, on different machines. Late moves trail the others by 0.8 s.
I infer that their recall went to a poll through the failed node and is repeated only after 1 s. Repeating it on a new poll is not built.

## False failovers

Three offices and three hub nodes ran on two cores, with a save every 0.1 s in each office. For 8 s of every 20, 32 busy loops ran on those cores, beside four `dd conv=fsync` on the same disk.
The machine's own load average was 100 to 240. In 170 s and 2,372 saves there was no takeover, lost standby, lost hub node or failed save. The former timeouts had no takeover, lost standby or failed save either. This is one run of each.
