# The split of the edge core

**Problem.** One type, `vfs.FileSystem`, had 953 methods and 81 fields in 19,125 lines. Each function could reach each field, so a fix added a field to `node` and a call to `Open`,
and over a third of new bugs came from fixes. Two earlier splits moved functions and no state.

**Result.** 46 packages, none above 1,500 lines, and no type above 60 methods or 25 fields. `test/architecture` checks the order, the writers and the blocking calls.
The code grew to 24,641 lines, by package comments, constructors, accessors and imports.

## Method

A program on `go/packages` took a table that assigns each declaration and each field to a component. It listed the calls to later components and the writes to other components' fields.
Those were removed by hand while the code was still one package. The program then wrote the packages, the accessors and the constructors.

| Found in the first assignment | Count | How they were removed |
|---|---|---|
| References to a later component | 55 | By moving a declaration, or by returning a result to the caller |
| Writes to another component's field | 177 | Transitions of the owner, such as `Copy.BeginSave`, and 25 setters of single properties |
| Uses of another component's map | 26 | Lookups and iterators |

**Evidence that it is a move.** The simulation's digest covers every scheduling step. It was equal before and after for 2,000 of 2,000 seeds in five ranges, once the old code had one reordering of the new:
an edit session is stored before its timers restart. Without that, 58 of 400 differed. The first guess for those was the changed resolution of notifications, which was wrong: the simulation has no subscriber.
The 131 test files of `vfs` passed at the first run.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How a component reaches a later one | A queue of events that a router drains before the mutex is released; results returned to the caller | Results. A deferred store of an edit session would get a later position than the one that its call waits for, and `followsBranch` relies on a branch ending within `EndSession`. Only the idle timers have a router, because their expiries have no caller. |
| Where a feature keeps its state of a node or handle | A map by ID; a field; an attachment | `core/attachment`. A released handle stays among a file's unsaved writers, and its verdict is needed at the next save. A map would need a second reference count, or lose that state. |
| How components wait | Return a `Wait` to one loop; keep the blocking code, but outside the components | Outside. About 230 functions block, and turning them into state machines would be a rewrite. They are the sequences below `vfs`, and background tasks from a checked list. Only `monitor` releases the mutex. |
| IDs or pointers between packages | IDs; pointers to structs without exported fields | Pointers. A node outlives its table entry while a call waits, so each use of an ID would need a new error path. |
| How many packages | The planned 13; more | The 13 are the top level. Several have a part that must come later in the order, such as `edits/lifecycle`, which ends sessions and so calls `conflicts`, which reads `edits`. |
| `kernelcompat` as a wrapper of `vfs` | Wrapper; component | Component. A recall must see the expected second attempts, and a wrapper has no access to recalls. |

## Speed

`leasefs-bench throughput --duration 3s` on an idle machine with 32 cores, three alternating runs. The later commit also has the splits of the pair, the file store, the FUSE adapter and the hub.

| | Before, `329f15d4` | After, `f6b520bd` |
|---|---|---|
| Write-opens a second, uniform | 3,251, 4,140, 3,928 | 3,890, 3,987, 3,909 |
| The same, Zipf | 3,088, 4,138, 3,964 | 3,649, 3,676, 3,587 |
| Saves a second, uniform | 765, 1,187, 1,050 | 1,046, 1,107, 1,094 |
| The same, Zipf | 909, 1,163, 1,103 | 1,073, 1,125, 1,036 |

Every median is inside the earlier range. The first earlier run waited for the host's processors; without it, Zipf's write-opens are about 10% slower now.
The primary uses 2.8 to 3.7 cores in both, because the split kept the one mutex.

## What is still shared

The operation log, the catalog, the lease table and the table of file sets are leaf packages that several components hold. Their records and leases have exported fields,
which the check of writers does not cover. `feed.Follower` and `committer.Dispatcher` call their owners through interfaces. `filesystem.Caller` still has the kernel's details.

## Names

| Before | Now |
|---|---|
| `surrender` | `release` |
| `KnowledgeRecord`, `Knowledge` | `ObservedVersions`, `Observation` |
| `witnessed_position` | `cached_commit_position` |
| `setAside` | `quarantine` |
| `plotter`, `colleague` | `blindWriter`, `otherUser` |
| `Past` | `History` |

Stored keys, field numbers and the names in JSON and on the command line are unchanged. Earlier journal entries have the old names.
`salvage` stays, although the design proposed `recover`: a filer already *recovers* its edit sessions at a takeover and makes *recovery copies*, and all three meet in the same functions.
`witness` stays where it means a third party that records a disk's state.
