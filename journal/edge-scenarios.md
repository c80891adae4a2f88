# Scenarios for the components of the edge core

**Problem.** After [the split](edge-split.md), none of the 24 components had a test in its own package. A fault in one showed only in the tests of `vfs`,
which take over a minute, or in a script on real processes.

**Result.** Each component has text scenarios in its package, which take about 0.2 s. 32 more in `internal/edge/vfs` take about a second together, and replace 33 regression scripts.

## Decisions

| Question | Options | Choice |
|---|---|---|
| What surrounds a component | Fakes of its collaborators; the whole office | The whole office, with a second one and a hub. A component holds up to 25 concrete collaborators, so fakes would need an interface for each. |
| How a test reaches it | An accessor in the product; a second wiring; reflection | A search by type from the `FileSystem`. It cannot find `outbox.Scheduler`, which only a task holds. That has no state, so its scenarios create another. |
| How a command calls a method | A handler that parses and prints for each; conversion by type | By type. A test lists method expressions, so the compiler notices a removed method. |
| IDs, fences and times in the output | As they are; aliases | Aliases in order of appearance. Otherwise one more random number anywhere would change every file. |

## Evidence

65 single mutations of the components were run against each one's own scenarios, at least two for each. 63 failed at once. One passed because an earlier
command had already begun the branch, and the scenario now uses a second set. One still passes: `loadedsets` omits the former members from a copy,
which the hub then finds by their feed position.

A script was deleted only after its scenario had failed with the fix disabled. A faithful translation often did not:

- `long_save_commits_set_in_parts` kept a member open, which holds the set by itself. It now closes each.
- `deleted_open_file_blocks_directory_move` allowed 15 s, and a later fix ends the wait after 10 s. The scenario allows 2.5 s.
- `rotated_file_is_lost` has two fixes by now, either of which suffices. It fails without both.
- For the new directories of a rejected geodatabase, and for a removal at a failover, later mechanisms have replaced the first fixes. Those mechanisms were disabled.

Six scripts stay because no mutation that was tried made their scenarios show the bug: `lock_files_deadlock_commits`, `outage_undoes_rename_and_deletion`,
`uncontested_set_keeps_deleted_member`, `lifted_restriction_returns`, `deleted_member_splits_file_set` and `failover_delays_closed_save`.

A scenario's failover keeps every record and starts a new machine. The pair's replication and the kernel are not part of it. So the 11 scripts that kill a filer [were restored](checker-review.md#changes-since-423e7237).
