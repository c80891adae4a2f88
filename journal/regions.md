# Leaders follow demand, filers use the nearest region, and Raft calls overlap

This continues [failure detection](failure-detection.md), and supersedes its table for nodes 80 ms apart.

## Problem

The hub had no notion of a region. Of seven nodes, one region could hold three of a shard's five replicas. Leaders and filers' connections were spread
evenly, so a request could cross between regions twice before its commit began. Each node had one call in flight to each peer, and each shard one batch
of proposals, so a busy commit took two to three round trips to the quorum.

The floor of a first open is the office's round trip, that from its region to the leader, and the leader's to its nearest majority. With regions 30, 55 and 80 ms apart
and even demand, the last two average 58 ms for leaders in the middle region, and 75 ms for even spreading. Their worst cases are 85 and 135 ms. So I expected placement to matter mostly for the tail.

## Options

| Question | Chosen | Not built |
|---|---|---|
| Who knows the regions | Each node's `region` setting, which spreads in Raft responses. A restarted node learns those of dead nodes from the others. | The signed list of nodes: it needs a flag on three commands. Inferring regions from round trips: replicas would move with noise. |
| Where leaders go | The least mean of the round trip from each node, weighted by its lease requests over five minutes, plus the round trip to the quorum | Demand by shard. Directories are hashed, so every shard has about the same mix, with more noise. |
| Damping | A node must be within 5 ms of the best for 10 s to get leadership, and keeps it within 10 ms | |
| The filer's node | Handshakes with all nodes, at intervals that double to ten minutes. The least round trip of a region counts. | Choosing by node, or without regions. Noise would gather all offices on one node. |
| Order of overlapping calls | A sequence number, for which the receiver waits up to 50 ms | One stream per peer. The simulation and older nodes have only unary calls. |

## What each change gains

`morning-peak --hub-rtt 30ms..80ms --offices 6 --opens 2000 --duration 36s --mean-size 60kB`, three seeds, with the five builds side by side on 32 cores. Times are those of the open call, in ms.

| | First opens, median | p99 | Lease moves, median | p99 |
|---|---|---|---|---|
| None of the three | 383, 355, 344 | 639, 641, 658 | 519, 463, 468 | 881, 646, 678 |
| Without overlapping calls | 276, 255, 263 | 485, 473, 443 | 423, 443, 446 | 683, 577, 610 |
| Without placement | 254, 240, 229 | 505, 484, 483 | 384, 373, 382 | 698, 495, 597 |
| Without the nearest region | 274, 218, 205 | 401, 379, 358 | 381, 375, 401 | 651, 593, 595 |
| All | 210, 204, 200 | 361, 358, 360 | 373, 375, 389 | 573, 496, 574 |

Overlapping gains the most. Placement gains 30 to 45 ms in the median of first opens, more than I had computed, and 125 to 145 ms at p99. The nearest region gains least, because an office reaches the
other regions through its own in this emulation. The floor of the farthest office's first open is 310 ms, and that of a move between the two farthest 516.

**Cost.** With one node per region, one node may lead all shards and loses them all at once. I did not measure what that does to the hub's highest rate.
A filer's bulk connections use only its region's nodes.

## The slowest lease move

The logs of `resume-times` split its time. These are 12 failures of each kind at 100 ms, where the floor of a move is 200 ms and 64 at once take about 400.

| ms from the failure | Kill, before | After | Freeze, before | After |
|---|---|---|---|---|
| The second follower has noticed | 67-259 | 83-254 | 370-970 | 411-491, once 986 |
| All shards have a leader | | 1 to 14 later | | 5 to 19 later, once 108 |
| The filer has left the node | 58-68 | 58-63 | 430-529 | 466-537 |
| The last move | 419-1,339 | 391-547 | 783-2,133 | 699-934, once 1,311 |

Neither the election nor the new leader's start mattered. No timeout became shorter. The causes were these:

- **A recall went into a lost response,** and was repeated after a second. A poll now says that it follows a failure.
- **Polls of a closed connection lived on for 50 s.** The node that they had entered even forwarded them to each new leader, where they counted as the newest. Each swallowed a recall.
  I had missed this at first, and found it as opens of 1.3 to 2.5 s, eight seconds after a region's loss. The leader now orders polls by their first arrival and keeps two.
- **A follower that had itself been paused** waited a second for 10 s afterwards. It now accepts half a second once another follower has campaigned.

**What stands in the way.** Half a second of silence is most of what remains. It becomes a second when a node has been 100 ms late in the last 10 s, which was the one run of 1,311 ms and is the rule on a busy hub.
A node that has never led a shard also lists its archive first, for up to a second if the object store is silent.

## False elections

Four clusters shared two cores: before and after, each with and without regions. For 8 s of every 20, 32 busy loops and four `dd conv=fsync` ran there, at a load average of 260 to 450.
In 160 s and 2,300 saves each, none had a suspicion, an election, a dropped connection or a failed save. This is one run.

A saturated network is different. With 200 offices on separate machines, nodes lost each other over 200 times, mostly after the full second of silence, and each report moved all filers to the next node.
A node that returns after a loss is therefore not reported for 10 s, or for a minute if it has returned twice. In one node's log, that would have left two of eight reports. It was tested only in simulated time.
The cost is that filers need their own 0.8 to 1.7 s if such a node then really freezes.
