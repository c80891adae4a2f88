# Components and scenarios of a shard

## Problem

Every function of `hub/shard` was a method of `call`, which embedded the leader, and every function of `hub/state` was one of `View`, `change` or `group`, which embedded each other.
So any method reached any field. Neither package had direct tests of today's rules: `hub/shard` had none of its protocol, and the 12 scenarios of `hub/state` all used mutation revision 0.

| Type | Methods before, with promoted ones | Fields before |
|---|---|---|
| `shard.call` | 151 | 45 |
| `state.View` | 107 | 1 |
| `state.change` | 224 | |
| `state.group` | 346 | 29 |

The largest type now has 75 methods, and none has over 25 fields.

## Design

`call` and `change` keep only what one request or one log entry shares, and refer to no component. A component owns its fields and points to earlier components.
`leader`, `applier` and `groupApplier` list them in that order. `group` is plain data. The reads of one subject have a view type of their own.

| Option | Outcome |
|---|---|
| Components that embed `*group`, which embeds `*change` | Rejected. It keeps selectors short, but leaves room for only four fields, and hides what a component uses. |
| A package for each component | Not tried. The compiler would enforce ownership, which is now a convention, at the cost of exporting nearly every method. |
| A mutex for each table of the leader | Not tried. One entry must update all tables at once, and the split was to change no behavior. |

The expectation was that `hub/state` had call cycles to break. With methods assigned by subject, only one call pointed upward, and moving one function removed it.

The leader's split is 92dad908, and that of the state machine 80d4c832. The simulation's digests were equal before and after each, for 500 and 300 seeds, and the recorded logs of earlier
releases give the same state. A grant and a commit on three nodes now allocate 91 kB instead of 86 kB, in 979 allocations instead of 972. The time was not measured on an idle machine.

## Scenarios

`hub/shard` has 41 files, run against one hub node with two shards, and `hub/state` has 39. Together they take about 2 s, and cover 81% and 69% of the statements.
A change of leader between nodes is left to the tests of package `hub`.

| Fault | Detected |
|---|---|
| The simulation's mutations in these packages | 12 of 12 |
| The fixes of the eight regression scripts that became scenarios, and of two that remain, each removed | All |
| Each condition of `hub/shard` that the scenarios reach, forced to a constant | 207 of 459; 81 others are not reached |
| The same in `hub/state` | 435 of 1,187; 644 others are not reached |

Reading the survivors was the best source of further scenarios: it added those for a decision that is not archived, a deadline, and an expiry that races with a renewal.
Many of the rest are optimizations, size limits and rules for earlier revisions. The others are gaps, mostly in permissions, retention, resolutions and the restore of a backup.

To convert a script, its commit requests were recorded at the hub and written in the scenario's notation. That showed that two scripts no longer took the path of their fix,
because the filer now sends other requests: `set_copy_revives_deleted_member` and `renamed_parent_splits_geodatabase_copy`. Each has a scenario for either sequence.
The second script stays, since it also tests which versions the filer reports as displaced.

Two first drafts gave wrong results because of their defaults. Files without bytes are all equal, so a rejected save made no copy. A removal without a user counts as a colleague's change, so the copy of a document lacked members.
