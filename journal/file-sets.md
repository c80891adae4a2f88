# Keeping files that belong together consistent

## Problem

The hub judged each name alone. Tests with real programs showed what that costs after an outage that outlasts the lease:

- An office rewrote a shapefile and another edited its `.dbf`. The first office's shapes ended up beside the second's records.
- A killed SQLite editor's `-wal` was applied beside the other office's database, with no conflict listed. In rollback mode the database became
  a copy without its journal, so the copy showed an abandoned transaction.
- An owner file's name replaced a newer commit, because the base of a companion was never checked.

Fences do not find these cases. If the other office changes only a member that this one did not, every fence is still current when this one returns.

## Where the bases of unchanged members come from

The feed overwrites the catalog within a round trip of the reconnection, long before a large save is uploaded. The first two options were rejected on paper and not built.

| Option | Verdict |
|---|---|
| Record all members at each write-open | A durable record in every open, for an event that is rare |
| Send a feed position, and let the hub search its history | An announcement raises the position of a deletion, so a deleted `-wal` can look present at that position. Used only where no catalog is at hand, for salvaged saves and delayed requests, and there the search stops at any deletion. |
| Copy the set out of the catalog just before another office's change overwrites a member, or just before the commit | Chosen. This *branch* is durable, and it is also what the office shows until its user has closed all members. |

After a takeover the new primary has no term and cannot tell whether one lapsed. Assuming so would have made copies of `plan.dwg` at any failover during which somebody elsewhere had
`plan.xlsx` open. The hub therefore reports whether the lease session had expired.

## Other choices

- **Leased elsewhere** cannot mean any lease, because a lease stays with its last writer: whoever once wrote `roads.prj` would contest every later outage. The returning office
  first recalls the members outside its group. An idle lease comes back, and one in use contests the set.
- **Applied whole includes deletions.** A rejected group used to discard them, which leaves a journal to be replayed.
- **Earlier saves of a member** are history of its copy. One copy for each edit session would give one for each SQLite transaction.
- **A copy of `x.gdb`** must be a directory, and its parent is usually in another shard. Its ID is drawn until it falls in the shard of the members, so one log entry fills it. It is then
  linked by the mechanism that restores removed directories, which already survives the loss of a leader.
- **Groups merge when they are dispatched,** not when records are appended. Otherwise an interrupted save of `plan.dwg` would hold back `plan.pdf` for up to a term. The sealed groups of a set
  commit in order, since the deletion of a `-wal` must not overtake the checkpointed database.

## Wrong guesses

The first version passed the directed tests. In 4,000 simulation seeds it had 4 incomplete copies and 1 mixed set; with only the hub's half there had been 17 set violations in 400.

| Guess | Counterexample | Now |
|---|---|---|
| A journal's collision says nothing about its database, since journals are created without a lease | An unreachable office held the journal's idle lease, and the journal became a copy alone | Only a collision with an empty file is harmless. A journal's lease is released with its database's. |
| A copy's stem is free if the members' names are | It was the stem of an earlier lone copy of a `-wal`, which became a member | The stem must be unused, and is reserved |
| A request that was built under a valid lease needs no set | It reached the hub 51 s later | It names its set, which counts only if a fence or base is stale |
| A journal that is committed before the hand-off will be found | Its name looks temporary, so an office whose feed lagged answered the lookup itself, and changed the database without it | A journal is looked up like any other name |
| A list of extensions finds the formats that save member by member | Any format outside the list (found by reasoning) | A write-open also probes the catalog for other members, off the mutex |

## The backlog

The dispatcher visited every waiting group at each wake-up, and paused to limit the damage. It now examines a group when it changes, when its predecessor commits or when its timer expires.
`BenchmarkBacklog` runs the file system and a hub in virtual time, and reports real microseconds for each save. These are single runs on a shared machine.

| Saves | Saving while cut off, fd041ae | Now | Loading | Committing |
|---|---|---|---|---|
| 12,500 | 686 | 154 | 3.1 | 209 |
| 25,000 | 2,097 | 191 | 5.5 | 249 |
| 50,000 | 4,562 | 171 | 4.6 | 203 |

Loading and committing cost about the same at fd041ae; the quadratic part was the polling during the outage. The first measurement, 3,040 for each commit, was the test's own
store, which scanned all records for each deletion. Both columns use its replacement.

## Needless copies

A takeover publishes a flush record under a new edit session ID. When the former primary returned with the same record, the hub could match it only by its version, which a later save
may have superseded. The published record now carries the ID under which the flush would be salvaged, also through later saves that supersede it, and the hub records that.

The first attempt recorded the former edit session's ID and sequence number instead, as `fault-test.md` had proposed. That lost an acknowledged save in 1 of 2,400 seeds: successive flushes share a sequence number,
so a machine that took over with the earlier one made the hub skip its partner's later one.

## Copies with members of different ages

Long simulation runs found 11 such copies in 20,000 seeds at `758ffa7`, and 18 set failures in 40,000 at `59298dc`. The wrong guess was that a feed position and a save time identify
what an office had. They do not when its own earlier saves are uncommitted, or have become copies.

| Traced cause | Now |
|---|---|
| A machine salvaged only its last save, before its partner had committed the earlier ones | A set's records and branch are salvaged as one unit, into a copy of their own |
| An earlier group had become a copy, and the hub took the heads for the office's state | Each save records the versions of the other members that are open or uncommitted. It is part of the save's record, so an open still costs nothing |
| A group that was repeated after a restore named no set, and left a stale journal | It names its sets |
| The lease ended during a commit, and the branch began later from the heads | A rejection begins the branch |
| After a takeover with an empty catalog, every unknown member counted as absent | The branch leaves those to the hub, with the position from the log |
| The recorded version had been superseded before its commit, or was in the copy of a single file | The hub also searches the request and those copies |
| A new journal collided with a salvaged one, and the set was not checked | That collision counts as a stale base |

Making the salvage wait for the partner's log was rejected on paper: a later save can supersede the awaited version, and the partner may never return. The changes were not measured one by one.
With the first five, `e7f3979` had 2 set failures in the seeds 700000 to 719999. With all seven there was 1 in the seeds 800000 to 819999: a journal copied without its database after two restores of the hub, whose cause is open.

The history now also keeps a version while a silent filer may have it as the head, by the rule that already kept its bytes. A filer counts as silent until its branches have copies,
which closes the gap after the reconnection. The price is one more round before those bytes are freed. The fault test no longer excuses a missing member.

## Open

[A later entry](set-recovery.md) covers the incomplete copies after restores and takeovers.

- A journal whose name an unreachable office holds takes its database into a copy, unless the same group deletes the journal again. Acquiring the journals' leases
  with the database's would make that rarer.
- The members that a salvaged or delayed save has not recorded are chosen by feed position, and the office's own versions by save time. A stepped wall clock can put the wrong version into the copy; the heads are not affected.
