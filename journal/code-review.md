# A second reading of the changes since 9ecbe1b

**Problem.** Batched Raft, admission control, the multiplexer, the feed relay, mirrored connections, the new restore and
the idle timers arrived together, each tested by its author. Several checkers changed in the same commits as the code that
they check. This review was made by a model that had written none of it. A suspicion counted only once a test failed.

## Findings

| Finding | How it showed | Fix |
|---|---|---|
| **P3.** A filer acknowledged the announcement of a directory move before it was durable. The hub then moves the directory above that office's leases. The leases survive a process crash and the announcement did not, so the office, cut off, write-opened the former path. The window had been one fsync; deferring the catalog's fsync made it a second. The office's own moves had the same gap. | `TestAcknowledgedMoveSurvivesACrash`, in both forms | Wait for that batch before sending a cursor. Other feed changes stay deferred. |
| The busy feed's connection has no spare, so it stayed on a hub node that was cut off from the others. That node answers probes and has no changes. | `TestBusyFeedUsesItsOwnConnectionUnlessThatNodeIsDegraded` | Use the control connection meanwhile. A spare for every connection would multiply the handshakes while the hub has no quorum. |
| Three new request fields had no limit, and two of them reached the replicated state. `Reclaim`, `ConfirmArchive` and resent commits had no fuzz seed. | `TestInvalidRequestsAreRefused` | Validation and seeds |
| Two of the simulation's 29 mutations no longer matched the source. | `leasefs-sim mutate` | Repaired; `TestEveryMutationStillApplies` |
| The determinism rules did not cover `hub/state` or `hub/archive`. | The list in `test/architecture` | The list now follows from the simulation's imports. Neither package broke a rule. |

The first two come from one kind of change: an optimization that is right for the common message and drops a property that
one rare message relied on. The simulation had reported neither. The first needs a move, a process crash and a cut within a
second, and the second is below the simulated transport.

## The upgrade from 9ecbe1b

- **Replicas.** The old simulation recorded each shard's commands with a checksum of its state after each. Today's state machine
  gives the same checksums for seeds 0 to 1,499, less those that restore the hub. Forty seeds are now
  `TestLogOfAnEarlierVersionGivesTheSameState`. They cover 65% of `hub/state`, and caught both deliberate changes to it.
- **Live.** `leasefs-faults run` on three offices that started on the old program. The hub nodes were replaced one by one, and then
  each filer when a fault next restarted it, so pairs ran with one machine of each version. To do this, point the symlink `run/leasefs` in the
  cluster's directory at a script that selects the program. Two runs had 142 faults, 4,662 successful saves and no violation, and `fsck` found nothing.
- **A restore is the exception.** It applies differently in the two versions. All hub nodes must run one version from the start of a
  restore until every office has resynchronized.

## Suspicions that were wrong

| Suspicion | Why it is safe |
|---|---|
| A veto is now sent once, so a leader change loses it. | A new leader refuses every move that was prepared in an earlier term. |
| A follower's delayed acknowledgement refers to entries that were since overwritten. | It carries its old term, like a message that the network delayed. |
| The apply cache returns a value from before a snapshot. | A snapshot has a new key prefix, and each prefix has its own cache. |
| The finish of a transaction no longer checks fences, so old replicas diverge. | Prepared keys are locked, so the fence is current except after a restore. |
| One office feeds bytes to another's connection through a mirror. | The connection ID comes from the TLS session, and the two identities must match. |
| The multiplexer bypasses the interceptors. | It authorizes each call by its method name. |
| The collector deletes packs of a part that it gave up. | Those packs count as wholly live. |

## Checks that became weaker

All 29 mutations were caught with these checks, the slowest after 3,091 seeds.

| Check | Change | Verdict |
|---|---|---|
| `sim`: P3, missing files, causes of copies | Excused for a commit that a restore may have rolled back | Stricter overall. It replaces an exemption of whole runs. |
| `sim`: causes | An unseen-head copy for a group rejected after a restore; a save rejected with its rename after an outage | Justified. Both keep more data, and P1 and P5 still apply. |
| `sim`: P2 | A head that was already observed is not new; an old epoch may renew until its office resynchronizes | Justified. A retry returns its recorded outcome, and a restored shard grants nothing meanwhile. |
| `sim`: P4 | A grant that a restored shard lacks ends one term after the hub's loss | Justified. The term is still checked. |
| `sim`: refused saves | A recall counts from its arrival | Justified |
| `sim`: seen versions | Two stale reads in a row on a lone machine | Justified. It is the documented limit. |
| `history`: redundant copies | Allowed if an editor without a lock brought the save back in the same office | Justified. Two wider exemptions were removed with it. |
| `posix` | Directory times are not compared between offices after every test | Justified. They are derived now, have their own tests, and are still compared after `cp -a`, `rsync` and `tar`. |
| `bench` | Overlaps allow for the clock skew between machines; a refusal behind a session that a failover interrupted is not wrong | Justified. Versions are now checked after a failed save too. |
| `vfs` stall test | The recall arrives before the pause | Justified. The test is newer than 9ecbe1b, and this is the order that it names. |
| `audit`: share modes, restored directories, reopens on a branch | Excused | Justified by the design |
| `audit`: sessions | Skipped whenever the pool directory was missing | **Too wide**: it hid a wrong `ENOENT`. It now tests the file system type. |
| `audit`: reopens | Any session near a filer fault lasted a term longer | **Too wide**. It now needs a handle that can have been lost. |
| `audit`: lost handles | Includes a handle that was open when the primary was paused | Justified |
| `audit`: refusals, presence | For 30 s, a temporary file beside a closed document excuses a refusal, and a user's own interrupted save excuses `ENOENT` | Matches `docs/guarantees.md`. It is a product trade-off, since the design counts such a refusal against the open wait. |
| `audit`: causes | Any earlier fault of the standby excuses an unseen-head copy at a user's first save without a handle | **Wider than its cause**, which is a lost disk or an absent partner. It can hide a needless copy, but no loss. |
| `hub` admission test | Another office's commit may follow 70 of a backlog of 300, not 40; an open and an awaited commit 38 | Justified. That commit enters the second window of 32, in which the order is free. |

## Design

`test/architecture` now requires a package comment everywhere, an invariant in each package of a node, a row in the package table,
and that no package on a save's path imports an earlier one.

- `deadcode` found nothing. It assumes that reflection can reach exported methods, and a count of identifiers found three unused ones.
- Seven copies of marshal-or-panic became `wire.MustMarshal` and `wire.MustUnmarshal`.
- Five tools computed percentiles with three different ranks. They now share `latency.ComputePercentile`.
- The save sequences in `editor`, `bench`, `sim` and `test/smb` stay apart. They drive a mount from memory, a mount from a 2 GB stream,
  the `filesystem` interface and an SMB client; an interface over the four would be longer than the sequences. The tools that start clusters already
  share `devcluster`.
- The audit log's JSON writer and the apply cache stay hand-written. Both are on the hub's apply path, and are tested against
  `encoding/json` and a model.

## Left as it is

- An authenticated office that does not read its responses can make a hub node buffer them, up to 32,768 calls on a connection.
- Nothing stops a filer from being upgraded before the last hub node. A salvage from it could then make replicas diverge.
- A filer keeps a few catalog records for each directory that has been removed.
