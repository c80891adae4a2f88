# File sets and deleted versions across restores and takeovers

## Problem

At `3cb6a61`, 12 of 100,000 seeds failed, and two of them lost an acknowledged save. [Earlier rounds](rare-failures.md) had fixed such seeds
one at a time and stayed at about 1 in 10,000. A round cost 8 core-hours and gave one example of each cause, too few to see what they shared.

## Finding failures cheaply

A profile of the simulation was flat, so a faster simulator was not in reach. Most of a run's time goes to activities that a given fault does not need.
`8b4b308` adds seed ranges with one activity, one hub node, and only the faults that make an office continue from an incomplete state.

| Range, before any fix | Failed | Core-minutes for each failure |
|---|---|---|
| Ordinary | 12 of 100,000 | 40 |
| Only a file set | 17 of 15,000 | 1.1 |
| Only uncooperative editors | 1 of 8,000 | 16 |

## The two lost saves

Both had one cause. A deletion without proof leaves the version's ID in the name's record, and the next file under that name lists it. A rejected group with a fence
from before a restore also keeps what it would have replaced, because the lost hub may have applied it. That code overwrote the ID, although its deletion had no effect.
Now a discarded mutation leaves an existing ID alone, and an ID leaves the record only as a listed copy.

The wrong guesses were the failed reads in 9039940 and the owner file's name in 9064142. Neither mattered. Nor was the order of resent commits wrong in any trace.

## File sets

Four of the six set failures had no restore in them. Most causes had one form: the hub inferred a member's state that the office could have stated, or gave up on a version that it did not have yet.

| The hub assumed | Counterexample | Now |
|---|---|---|
| After a restore, a version with an earlier save time was known to the office | Another office's journal joined the copy (9042692, 9096779, and the most frequent failure of the set range) | A resent version keeps its first feed position. Time never decides about another office's version |
| If every mutation's fence is current, the set was leased throughout | A delayed journal kept its fence, because nobody asks for an absent name, while its database was regranted (9021957, 9096338) | The request has the office's revocation cursor. Any later revocation makes the hub check the set |
| A member's version is here already, or never comes | A takeover salvaged the hub's stored records before those of its own disk (9005027) | The copy records the missing content ID, and gets the member when any office sends it |
| A rejected version is in a copy of its own office's set | It was in the copy of a single file, or in another office's | Every visible copy is indexed by the versions that it has received |
| A resent commit may be rebased name by name | It landed beside members older than those it was saved with, because their office had missed the wait | The office also resends the other members' heads from its catalog, as it does for directories |
| The office's own head is its state | Its deletion of that journal had been rejected | A journal that the save of its database does not name is not copied |

For the missing member, uploading a set's backlog before acknowledging a save was rejected on paper: a small save would wait for a large member.
Sending inodes with the set covers only committed versions. For the rebased commit, resending every newer catalog entry was also rejected on paper: after an import,
each office would send thousands of requests during the wait. Only sets in which the office has a lease or a commit are resent.
At first a single file was exempt, but a database can get its journal during the wait.

| Other cause | Change |
|---|---|
| A failed call "undid" the deletion of a journal, which put an old journal beside a newer database. This needs no restore | A database's journal is never put back |
| A crash fell between the removal of a group from the log and the update of its branch (9090100) | The branch is stored first |
| A branch began after the catalog had moved on: the expiry was not in the archive, or a frozen clock hid it | A refused reclaim counts as an expiry, and so does a later fence in the feed |
| A lease session that the archive lacked counted as expired | An accepted reclaim does not |
| A replaced journal became a visible copy without its database | It is listed |
| A journal without a lease rejected its database, although the group deleted it again | It is sent as a companion |
| A handle lost in a failover, or another program's closed file, let a write-open load an outdated member (9018487) | That needs an open member, or the same client's save |
| A conflict copy named `*.tmp` counted as its author's temporary file, which needs no lease (9001472) | It does not |
| With an empty catalog, a branch did not know its owner files (9004444) | It also derives them from the log |
| A save's timers ran while its own write-open waited (9031825) | They restart, or stand still |
| A second salvage skipped the mutations that a first one with gaps had brought, and ended with older members | It writes the recorded versions, and continues the incomplete copy |
| A resent commit was rejected, and the office showed the archived database beside its uncommitted journal | The rejection begins a branch |
| A database got a second copy once a checkpoint had deleted its journal | A set's copy goes on growing with one member |
| A reopen was refused because its edit session became a branch while it waited | It is admitted again |
| A client that had overwritten a document, or had read a colleague's unfinished save, counted as a plotter | Both are recorded |
| A standby that had missed the last renewals made the primary take its own clock for frozen | Only a reading from a paired renewal counts |
| A discarded deletion listed a copy of the head | It lists nothing |

`Mutation.revision` selects the hub's new rules, so older log entries apply as before. The two new indexes take one key for each rejected version and each missing member.
Like the records of conflicts and edit sessions, they are not collected.

## A fix that lost a save

The resent heads of `549279f` lost a save in 1 of 20,000 seeds of the uncooperative range. The hub drops a set's mutations up to one that is already the head, on the assumption that the
office's other machine has sent them. A witness restores only the last version, so the earlier saves of that group were dropped. `c294ea0` exempts such heads, and lists each head that a witness replaces.
Its first version had no effect, because the hub writes the sender's office into every mutation. The directed test showed that; the shifted seeds would not have.

## Checks

| Rule | Before | Now |
|---|---|---|
| A missing document, without faults | Any save of 100 ms | The save has removed it. In another office, 1 s has passed since a deletion or a rename to a backup, or 0.1 s since another rename |
| A listed copy of a journal | Always accepted | A checkpoint deleted that journal, and a later save created a new one |
| A listed copy in a new directory | Always accepted | No exception |

All three had hidden a fault. A recall of the backup committed half of a save after 0.1 s, so the document was missing in other offices. And a load of a new file stopped
being proof when the file got its lease, which made needless listed copies.

Five failures were errors of the checks, which now accept these cases:

- A preview whose close reconnected was credited to the new client if it was the connection's first call.
- `P1` ignored every `*.bak`, even a file that a user had opened and saved under that name. Such a file counts for that save only.
- A save counted as refused although the client had repeated the call after a reconnect, and the save was acknowledged.
- A move onto a name has no proof. That also holds if a later save has superseded the moved version in the log.
- The empty version that announces a new name counted as torn if a restore had lost the deletion before it. The hub must have accepted it for an absent name.

## Results

Other changes landed between these commits, and the checks became stricter after the first row.

| Commit | Ordinary seeds from | Failed | Lost saves |
|---|---|---|---|
| `3cb6a61` | 9,000,000 | 12 of 100,000 | 2 |
| `76a8d3e`, before its rebase | 20,000,000 | 10 of about 95,000; the run was stopped | 0 |
| `f0a7cb7`, before its rebase | 22,000,000 | 1 of 50,000 | 0 |
| `5955dfc` | 23,000,000 | 2 of 100,000 | 0 |
| `16241de` | 24,000,000 | 3 of 100,000 | 0 |
| `c9ac5bf` | 25,000,000 | 3 of 100,000 | 0 |

At `16241de` the focused ranges had 0 failures in 40,000 seeds with a file set, 1 in 20,000 with uncooperative editors, and 2 in 20,000 with restores.
[What remains](rare-failures.md#open) loses no save. Every large round found a new cause, so rarer ones probably remain.
