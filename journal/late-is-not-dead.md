# Late is not dead

## Problem

Three scripts in `test/regression/load` showed wrong verdicts without any failure: a busy hub network refused up to 212 of 224 write-opens,
a busy filer refused 79 of another office's 90, and a load peak caused a failover although both filers had the same CPU quota.
The [adaptive timeouts](overload-refusals.md) learn only from a late response that arrives, so the first burst always found them at 0.

## The rule

A verdict is delayed only by evidence that a real cut cannot produce. No such evidence extends a term or freshness, and each ends 25 s after the ordinary timeout.

| Who is late | Evidence | Why a real failure lacks it |
|---|---|---|
| A shard | The hub node lists it in `late_shards` while it hears a majority of its replicas | A frozen or killed node counts as lost before the heartbeat's wait of 1 s ends. One whose [disk hangs](bugs/hung-hub-disks-delay-refusal.md) does not count after 1 s |
| A hub node | Another node answers, so the heartbeat is repeated there and has not failed | In a cut none does |
| A primary | Its heartbeats carry the time that its process has lost, and the wait for its mutex | A frozen one sends nothing |
| A primary that sends nothing | Its standby reports it | A cut or a power loss silences both; otherwise the standby takes over |

Heartbeats and the polls for recalls take the filer's mutex ahead of users' calls, and answers to recalls are sent without it.
The decision on a recall stays in the users' queue. Ahead of it, it would overtake the release of a file that is closed already, and refuse wrongly.

## What each step did

The scripts ran on 12 cores of a shared machine with a load average of 6 to 1,300. Each figure is one run.

| Build | Hub network: refusals of 224 | Busy filer: refusals in each burst of 90 |
|---|---|---|
| ca4ebc32 | 212 | 0, 0, 79 |
| Late shards, the urgent queue, the primary's own lateness | 16, 49, 149, 0 | 0, 0, 0; 0, 7; 0, 0, 0 |
| Also a heartbeat's timeout of 4 s, and late shards from a node with outdated revocations | 47, 0, 47 | 0, 35 |
| Also the repetition after a move, and the standby's report | 1, 0, 0, 0 | 0 in nine bursts |
| Also the new limit on downloads | 0, 0, 0 | |

I expected the second row to be enough. Traces showed what it lacked:

- Behind a queue of 2 s, a response that waits 1 s for late shards missed its timeout of 3 s. The node's exchange of revocations took over 2 s too, so it answered nothing.
- Filers moved from node to node. Each move failed the heartbeats in flight, which counted as an outage.
- At 3% of a core the primary took 3.7 s to build its next heartbeat, although that was first in the queue for the mutex. I infer that twelve threads overdraw the quota, and the whole process then stalls.
  Nothing within that process can help.

In a third of the bursts the standby took over from the starved primary, as it should.

## Open: a hub node without a leader

The single refusal of the fourth row had this cause: the holder's hub node knew no leader for 3 s, so the leader heard nothing of the holder.
A leader could wait longer after another node has been lost and has returned. That would also delay real verdicts after each restart of a node, so it was not built.

It needs no overload. In `load/leaderless_hub_node_makes_holder_unreachable`, an expected failure, the path between two hub nodes fails for 4 s, and 9 of 48 write-opens were refused in one run.
The first attempt cut the holder's node off from both others, and none of 192 was refused: a node without any leader sends its filers away.
With one failed path it still has some, and waits 2 s before it asks through the third node. That explanation is from the code, not from a trace.

## Real failures

Seconds from the fault until a write-open that needs the failed party gets `EROFS`, at 100 ms with three hub nodes. The phase of the heartbeats adds up to 1 s. One run before, three after.

| Fault | In the office: before | After | In another office: before | After |
|---|---|---|---|---|
| The link drops all packets | 4.2 | 4.9, 4.3, 4.5 | 2.3 | 3.0, 2.5, 2.7 |
| It drops those from the hub | 4.6 | 4.2, 4.9, 4.7 | 6.7 | 6.3, 6.9, 6.7 |
| Both filers freeze | | | 3.0 | 3.0, 2.5, 2.5 |
| Both filers are killed | | | 3.0 | 3.0, 2.5, 2.7 |
| Two hub nodes freeze | 4.1 to 4.9 | 4.1 to 5.0 | | |
| Two hub nodes are killed | 4.4, 4.7 | 4.4 to 5.0 | | |
| One hub node freezes; the open succeeds | 0.8 | 0.7, 1.6, 0.8 | | |

**Costs.** A shard that has no leader although its nodes run, as with two empty disks, refuses opens after 30 s instead of 5. So does a primary that is both late and cut off alone.
A standby whose primary is late sends one more request a second.

## The handover

The standby's timer ticks are punctual under any quota that covers its small share of the work, so they say nothing of what it could give.

| Option | Verdict |
|---|---|
| Read the quota from the control group | Not built. It misses a host that withholds a virtual machine's time. |
| Never hand over while calls are queued | Not built. A starved primary has queued calls too. |
| **The standby computes for 1 s, and the primary hands over only if that got three times its own CPU time** | Chosen |

With 5, 10 and three times 15% of a core for each filer, all 600 edits succeeded and the roles stayed. The former build failed over twice in one run at 15%.
A handover takes about 1 s longer, and a primary that gets a third of a core never hands over.

`TestStarvedPrimaryStillDetectsDeadStandby` had passed only because the primary handed over to its dead standby: the slowed timeouts took 94 s. So a measurement without an answer in 8 s also ends the pair.

## A bound on admitted calls: not built

Without any CPU limit, 2,500 simultaneous edits of 5 kB took 39 and 88 s, and after a starvation up to 2,390 reads failed with `EHOSTUNREACH`. I blamed the unbounded calls and their polling.
The profile showed [the scheduler of transfers](bugs/many-downloads-stall-each-other.md) instead. With that fixed, as from the third row above, the burst took 3.8 and 5.5 s.

Any gate lets recalls and idle timers overtake a close or the next step of a save. That may explain the 78 wrong refusals of the [earlier gate](overload-refusals.md).
A fixed count also lets calls that wait for a large upload block all others, and the calls that would end their wait. The kernel's number of threads is still the only bound.
In `load/filer_admits_unbounded_calls`, an expected failure, 4,000 waiting opens added 7,997 goroutines. None of them is known to fail for that reason.
