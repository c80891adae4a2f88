# Overload must not look like a failure

## Problem

Runs at 40 times the load had 7 or 8 wrong refusals, and one in which the object store was down had 16. No logs were kept.
I repeated them with a build that logs the source of each refusal, on one machine with 8 cores. Each row is one run.

| Run | Build | Wrong refusals | Failed operations | Source |
|---|---|---|---|---|
| [The run with 8](bucket-requests.md#measurements) | 957b26a, a0a6348 | 0, 0 | 0, 0 | Not reproduced |
| The same with 4 requests to the bucket, 150 users | a0a6348 | 0 | 0 | |
| `busy-peak --smb`, the object store stopped for 100 s | a0a6348 | 3 | 330 | Samba ends an open that has waited 70 s for a hand-off with a sharing violation. |
| 40 offices at the ordinary load | a0a6348 | 3 | 0 | Not examined |
| 16 offices at 40 times the load; load average 570 | a0a6348 | 415 | 2,008 | 412 times "this office is cut off", 177 times "the holder is unreachable". Pairs also lost their standbys and changed primaries. |

The limit of 70 s is the design's, and stays. It does not explain the original 16: they all ended within 2 s of each other, in ten offices, and the opens queued behind them failed at once.
That fits an outage of the hub, which had lost a node 28 s earlier. It cannot be confirmed.

## Causes and changes

| Cause | Change | Test |
|---|---|---|
| A filer spent 80% of its CPU time in reads of `/proc/PID/stat`. That file sums the counters of all threads, it was read for each new thread, and the blocked benchmark had 13,000. | Read the main thread's file (b07c441). | The runs below |
| Timeouts of 0.9, 3 and 5 s took late responses for a failure. | Each grows by eight times the observed lateness. An office sends its figure to the hub. | `TestOverloadedOfficeIsNeitherCutOffNorUnreachable`, `TestPairWhoseCallsQueueKeepsItsRolesAndFailsNothing` |
| A shard that took over 1 s was left out of every heartbeat, so it never renewed. | A late shard also gets heartbeats that wait 10 s. A heartbeat counts as contact when it arrives. | `TestSlowShardRenewsOnlyAHeartbeatThatWaits` |
| An office counted as cut off although no heartbeat had failed. With 1,400 calls queued on the mutex, I infer that none had been sent or read. | Silence counts after a failed heartbeat, or after 30 s (6b5b4ea). | `TestOfficeIsNotCutOffBeforeAHeartbeatHasFailed` |
| A closed file was refused after 8 s of slow calls in its directory. Found by reading. | Only if a call waits for another office under that lock, which may be a deadlock. | `TestClosedFileIsNotRefusedWhileItsOfficeIsSlow` |
| A handle whose release took over 1 s counted as open. Found by reading. | The recall waits. | The same |

## What each did

`morning-peak --offices N --opens 500N --duration 10s --mean-size 80kB --users 150`, one run each.

| Offices | Build | Wrong refusals | Failed operations | p99 open wait |
|---|---|---|---|---|
| 16 | a0a6348 | 415 | 2,008 | |
| 16 | The first adaptive timeouts | 256 | 4,387 | |
| 12 | Adaptive timeouts (9163245) | 0 | 1,221 | |
| 12 | Also the main thread's file (b07c441) | 0 | 0 | 16 s |
| 12 | Also a gate that admits new calls to the mutex singly; not kept | 78 | 0 | |
| 12 | Without the gate, shortly before 6b5b4ea | 0 | 0 | 23 s |
| 12 | 6b5b4ea | 1 | 0 | 16 s |
| 12 | 5518ebc, three runs | 0, 0, 0 | 0, 0, 0 | 13, 22, 28 s |

I began with the timeouts, and they made the first run worse: failures had been shedding load. I then suspected that each broadcast woke thousands of waiters.
The profile, which I should have taken first, showed the reads of `/proc`.

The first timeouts rose to 24 s after a single stall of 3 s, so a machine that stalled and then died was replaced late. One stall now adds at most 3 s.

## Left

A node that falls silent at once cannot be told from a dead one. A filer still admits any number of calls. 16 offices were not repeated after the last changes.

The one refusal at 6b5b4ea was not traced, and no later change addresses it. One candidate: an open that joins a request in flight gets that request's refusal, although the holder may have closed the file since.
