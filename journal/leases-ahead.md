# Leases ahead, for the length of a burst

## Problem

Each name whose lease an office lacks cost one lease move: 375 ms between offices at 250 and 100 ms. An assembly of 201 parts took 75 s, and a tree was deleted at 2.6 files a second.
Leases had been taken ahead before, and [that was removed](bugs/outage-locks-unopened-files.md) because a cut then locked unopened files. The hub cannot know whether a cut-off office has used a lease, so that cost cannot be avoided. It can be bounded.

The floor is the time with all leases in hand, plus the moves until the filer can tell a burst from a person: four, and one for each widening of the scope.

## Options

Only the last was built. The others are judged by their protocol.

| Option | For | Against |
|---|---|---|
| A lease on a subtree | One request for any tree | A directory's ID selects its shard, so the grant is a transaction over all shards, and every grant must check its ancestors there. Moves change what it covers. Each foreign name in it still needs a recall, which is most of the work. A cut locks a whole project after four files, and no bound on the number of files can be stated without counting them. |
| The directory lease for everything | No work at the hub for each name | A cut locks every type of file and all new names. A directory of 10,000 files is all or nothing. The former holder cannot be told which leases to take back. |
| The stored reference list | Exact | Only for a document that has been opened before, and only for opens |
| **Name leases in batches, by a walk of the catalog** | Each is an ordinary transient lease, so P2 and P4 need no new argument, and the return after 1.5 s existed | One Raft entry for each directory, and a grant with a head for each name |

Directory leases remain for the two cases that need absent names: creations, where the lease excludes every existing file, and `rmdir`.

## Decisions

**Idle recalls are not recalls.** A refusal goes to every waiter in a name's queue, so "used 2 s ago" would have refused a real open of a third office. They have a table of their own, are sent once,
and the request grants whatever is free when each has been answered or after 1 s.

**The budget is 128 for each used name.** Parts are opened in no order, so a window that covers a fraction of the candidates misses at the rest, and each miss is a move. With 600 candidates, 128 needs one more move than with 201.
A factor of 32 would need about 19 used files, by calculation.

**The scope is the highest directory in which the steps have branched.** So `chmod -R` and `rm -r` never reach beyond their argument, and pay one miss for each level.

**A call waits for a batch that has its name**, and sends no request of its own. That doubles the wait for a file in use, once for each batch, and halves the requests.

**Former editors take their leases back in batches.** One request for each name was limited to 512 at a time, and dropped the rest.

## Wrong guesses

- *Four misses in quick succession make a burst.* The audit's users edit several documents at once under one user ID. It reported 64 refusals of unopened files during cuts, and 9,281 leases.
  A burst now needs steps that are sequential and near each other, and ends when an opened file is saved: 0 refusals and 2,362 leases, with the checker unchanged. A batch converter that saves each file in place gains nothing.
- *Journals are names like any other.* The journals of six databases took the absent names of the root directory.
- *A directory lease may count its existing files against the budget.* A directory of 700 files then needed six misses, and a cut locked all of them. The hub now excludes them.
- The first copy into an existing directory still took 55 s. Each recall had counted as a use of its creator's directory lease, which therefore never became idle.
- An `rmdir` without a directory lease waited for the commits of the deletions inside, then for its name, then for the directory: up to 1.4 s, which ended the burst. A logged removal needs none of those commits.
- The search for idle transient leases sorted all 4,096 ten times a second: 9% of the filer's CPU time during `rm -r`.

## Measurements

[The benchmarks](../docs/benchmarks.md#bursts) have the present figures. The user is at 250 ms and the holder at 100 ms. These are single runs on a machine with a load average of 30 to 60.

| | Before | Batches alone | With the later changes |
|---|---|---|---|
| 200 copies into an existing directory, SMB | 53.5 s | 54.8 s; 2.1 s once recalls no longer kept the creator's lease | 2.9 s |
| `chmod -R` of a foreign tree, files a second | 2.6 | 350 | 383 |
| `rm -r` of a foreign tree | 2.4 | 300 | 296 |
| `rm -r` of an own tree | 35 | 330 | 414 |
| Two offices that overwrite 50 files each in one imported directory: slower office, hub CPU | 13.3 s, 4.4 s | 4.1 s, 2.3 s | 2.8 s, 2.2 s |
| The same over SMB, with 0.2 s between files | 23.2 s, 6.8 s | | 23.2 s, 6.9 s |

The trees had 100, 2,000 and 4,000 files, so the last two columns do not isolate the later changes. `morning-peak --offices 8 --opens 400 --duration 30s` made 7,584 grants with and without leases ahead.

## What remains

- **The cost of a call in the office.** Each change waits for the standby's fsync, about 2 ms, so 500 files a second is the limit with every lease in hand. Over SMB it is 4 to 5 ms against 0.7 ms on default Samba.
- **The hub's CPU time.** Each deletion or change of mode is a commit of its own, which costs the three nodes 3 to 5 ms.
- **A restore of an overwritten tree** took 61 s instead of 114 s for 250 files. Probably its reads between two directories end each burst. It knows its names, and could ask for them directly.
- **Slow programs.** One that spends more than 0.3 s on each part makes no burst, and pays a move for each.
- **A tree of more than 4,096 files whose directories are visited in another order than that of their listing.** The budget fills with the wrong ones, and most directories cost a round trip.
  On simulated time at 100 ms, deleting 10,000 foreign files in 500 directories takes 3.0 s in the listed order and 62 s in numeric order; 1,000 files take 1.4 s in numeric order.
  The CPU time for each file is 1 to 2 ms at both sizes, and a profile shows nothing superlinear. No run of `tree-changes` with 10,000 files has been completed.
- **A directory of more than 4,096 files that is changed in random order** misses until most of the rest fits in the budget.
