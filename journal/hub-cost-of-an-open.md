# An open costs the hub 5% less, and owner files' announcements are not what stands in the way

This continues [the hub's knee](hub-knee.md), which measured 6 ms for a write-open at saturation and blamed the commits of owner files. The target was 2 ms. **It is missed.**

All runs had three hub nodes and all offices on one otherwise idle machine with 32 cores, with the data and the bucket in `tmpfs`. The cost is the CPU time of the three processes over the number
of write-opens, so it includes as many read-only opens, the saves, prefetch and the idle work. The counts come from temporary counters.

## Where the time goes

`morning-peak --offices 24 --opens 5000 --duration 8s --mean-size 80kB --users 100 --seed 61`, with each hub node confined to one core after seeding, until all saves were committed.
Three alternating runs took 9.3, 7.5 and 6.9 ms before the changes below, and 7.7, 6.7 and 7.6 after. The host's other load varied, so these runs cannot show a gain of 5%.

| Share of the profile, by goroutine; one run after the changes | % | Milliseconds of 7.7 |
|---|---|---|
| Applying entries, on three replicas | 30 | 2.3 |
| Handlers of control requests, forwarded requests and Raft calls, with their forwarding | 25 | 1.9 |
| gRPC, TLS and sockets, for all traffic | 17 | 1.3 |
| Packs, deltas and the bucket | 9 | 0.7 |
| Pebble's flushes and compactions | 5 | 0.4 |
| Garbage collection | 4 | 0.3 |
| The archive | 3 | 0.2 |
| Scheduling, the Raft log and the rest | 7 | 0.5 |

Across those rows, decoding protobuf takes 12%, allocation 12%, system calls 8% and Pebble's `Get` 8%. An open allocates 7,200 objects.

| Log entries for each write-open | |
|---|---|
| The owner file: announcement, creation, deletion | 0.97, 0.97, 0.98 |
| Saves | 0.30 |
| Grants, and releases | 0.17, 0.24 |
| References of documents | 0.33 |

## Changes

`morning-peak --offices 6 --opens 3000 --duration 15s --mean-size 80kB --users 50 --seed 61` on eight cores, four such clusters at once. The nodes are not saturated, so less is batched and an open costs twice as much.
The last four rows ran together, alternating with the first four.

| | Milliseconds for each open | Entries | Raft messages | Kept |
|---|---|---|---|---|
| Before | 14.3, 14.5, 14.8 | 4.1 | 42 | |
| Only: no notices of commits (`32f8d1c4`) | 14.3, 14.2, 14.4 | 4.1 | 31 | Yes |
| Only: no read of the heads for a small new file (`2946db9c`) | 14.2, 14.0, 14.3 | 4.1 | 38 | Yes |
| **Both, and the next row** | 13.5, 13.9, 13.7 | 4.1 | 26 | Yes |
| Only: a handler's stack grows once (`c6f28ab4`) | 14.6, 14.2, 14.5 | 4.2 | 44 | Yes |
| All three, and Raft on a direct connection instead of gRPC | 13.8, 13.7, 13.9 | 4.2 | 27 | No: no gain |
| All three, and 2 ms between two Raft calls to a peer | 13.3, 13.3, 13.5 | 4.2 | 27 | No: 3%, for up to 4 ms more in each round |
| All three, and no announcement of owner files | 13.1, 13.3, 13.4 | 3.2 | 25 | No: 3%, for a weaker promise |

- **Notices of commits.** After each commit Raft sent every follower an empty append, and got an acknowledgement. Only leaders serve requests, so a follower now learns of the commit from the next append or heartbeat.
  It applies a command and writes its audit record up to 200 ms later. The commit of a term's first entry or of a change of members is still sent at once, because a removed member gets no further heartbeat.
- **Heads.** The verification of a manifest first read the heads of the commit's names, with a forwarded request and a round of the quorum. For new files without index chunks a head can only excuse a missing chunk,
  so it is now read only after one is found missing. Such reads fell from 1.2 to 0.3 for each open.
- **Stacks.** Copying the stacks of new goroutines took 4.5% of the profile, two thirds of it in multiplexed handlers. By itself the change is within the noise; I infer 2% from the row with all three.
  A long poll holds at least 16 KiB until a collection shrinks its stack.

I had expected 12 to 15% from the three. Raft's messages share their calls and are cheap.

## Why owner files' entries were not merged

- **There is no entry to merge them into.** Five of six write-opens use a lease that the office has kept, and send nothing but the owner file. Its deletion follows the close, and waiting for another entry would delay it.
- **The announcement is worth 3%,** by the last row, which omits it altogether. Another office could then answer "not found" for an owner file whose commit has returned.
  Announcing with the document's grant would save a sixth of that. Leaving the name announced while the lease is kept would cost every reader's probe for the owner file a round trip.
- **A workload without any owner file saves 16%:** 12.4, 11.8 and 11.9 ms against 14.1, 14.4 and 14.3, side by side with the command above. At saturation the share should be larger, since applying entries
  is 30% there and three quarters of them are owner files'. I did not measure that.

What remains is flat. Reaching 2 ms takes several larger changes together, none of them tried:

| Option | At most, by the profile | Obstacle |
|---|---|---|
| Followers apply the leader's writes instead of running each command | 15% | A new log format, and longer entries; [read hints](hub-throughput.md#what-did-not-help) gained nothing for that reason |
| Contents of a few hundred bytes travel in the commit, without a pack | Part of the 9% for packs and the 17% for gRPC | A new format of manifests |
| A relay reads the feed from its node's own replica | 11 of 15 requests to leaders at 200 opens a second, but 2 of 9 at saturation | It needs the notices of commits, and a fallback for a replica that is absent or behind |
| An entry that only announces, instead of a commit that is tried and reverted | Under the 3% above | |

## A slow hub node still keeps its share

I built a prototype on the handover that a stalled disk already causes, and did not keep it. A node counts as slow while its Raft calls to **all** peers take a mean of 10 ms more than their minimum, and tells them.
It hands its groups to peers that have not been slow for 5 s. If none of its peers has been, it also reports itself as degraded, so that filers move their control connections.
In a general overload every node should be slow, and nothing should move.

`morning-peak --offices 9 --opens 1200 --duration 30s --mean-size 80kB --users 20 --seed 61`. From the end of seeding, a slow node was stopped for 35 to 105 ms and then ran for 15 to 45 ms, which leaves it 30% of the time. Three runs each:

| Slow nodes of three | What moves | p99 open wait, ms | Median first open, ms | Changes of leader | Moved connections |
|---|---|---|---|---|---|
| None | Both | 427, 427, 426 | 117, 118, 115 | **27**, 0, 0 | **9**, 0, 0 |
| One | Nothing, as released | 451, 447, 434 | 151, 150, 136 | 0 | 0 |
| One | Leaders | 448, 450, 458 | 141, 135, 130 | 28, 18, 21 | 0 |
| One | Both | 431, 441, 432 | 137, 140, 126 | 45, 18, 12 | 3, 3, 2 |
| All | Nothing, as released | 655, 577, 611 | 253, 221, 244 | 0 | 0 |
| All | Both | 691, 588, 604 | 286, 227, 221 | **12, 11, 14** | 0 |

No run had a violation. Such a node costs only about 20 ms at p99 and 30 ms for a typical first open, and the prototype wins back half of that at best. Six changes of leader would have sufficed, so the groups went back and forth.
It also moved groups when all nodes were slow, and once moved every office when none was. That is the behavior that [collapsed 200 offices](full-size-peak.md#two-hundred-offices), for a gain of 10 ms.

This load leaves the slow node enough time for its work. A node that is slow **and saturated**, like the one behind the waits of 1 to 20 s, was not reproduced, and its downloads would not move with the control connections.
