# Loads on 0.7.0

**Question for one machine with 32 cores:** under load and faults, on real disks, does the newest main lose an acknowledged save,
and do the scripts that need an idle large machine pass? The development machine has 8 cores and is shared, so it cannot answer that.

**Answer.** No acknowledged save was lost, and no script failed unexpectedly. One move during an outage left its file under two names.

## Loads

The build was d12d5269. Fifteen clusters ran side by side for 390 s, on a virtual machine with 32 cores, 64 GiB and ext4. Its processors were 85 to 90% busy.
The clients used the mount and Samba 4.17, except that two runs of blind overwrites used only the mount. The loads and checkers were those of earlier testers, unchanged.

| Load | Runs | Acknowledged | Faults | Lost |
|---|---|---|---|---|
| Three offices edit documents, file sets and a tree; terms of 5 s, 10 s and 30 minutes | 8 | 34,921 saves | 430 of links, filers, the hub and the store; 1,036 revocations | 0 |
| Blind overwrites, renames and directory moves | 3 | 6,357 saves | 132; 311 revocations | 0 |
| Writers of one office, with every node on a loop device: ext4, ext4 with `data=writeback`, and XFS | 4 | 35,496 calls, including renames and deletions | 132 episodes with 190 power losses, 24 erased disks and 311 flipped bits | 0 |

In every run the offices agreed at the end, and `fsck` passed. The checkers excused 21 blind saves that overlapped a colleague's in one working copy,
and 63 of 214 interrupted SMB saves whose [unflushed writes](../docs/guarantees.md#the-promises) were lost with both filers, or with the disk of a lone one.
The loop devices have no volatile cache, so a missing device flush would not show. Lost log tails were not injected.

## The 19 findings

They were traced in the records of calls, grants and commits, and not in the source.

| Count | Finding | Trace | Verdict |
|---|---|---|---|
| 8 | Write-opens that miss a save, and two writers | One document existed under two names, which the checker compared as one. A cut-off office had moved it out of a directory, and another office renamed that directory's ancestor after the term. The former name stayed, with an old version. | **Product**: see below |
| 1 | A reopen after an acknowledged save waits 6 s, and fails with `EROFS` within the term | The store was down and the link flapped. Another office's rename of the directory was pending, and probably recalled the lease between the editor's close and its reopen. The save committed. | Probably the product; not repeated |
| 5 | A save fails for a missing path | A user renamed a directory above the document during the save, or about a second before it. The client used the former path. | Checker |
| 3 | A geodatabase is mixed | Its four members were of one save. The checker counted a recovery copy inside the directory as a fifth. | Checker |
| 1 | A label names a newer version than was read | The link returned after the SMB open. The client reads the label by path, so it got that of the next version. | Checker |
| 1 | Five unflushed SMB writes are lost, 3.3 s before a power loss | Both filers had been killed less than 1 s after those writes, which is the documented limit. The checker measures only from power losses. | Checker |

**A move out of a renamed directory acts as a copy.** A cut-off office runs `mv job/old.txt issued`, and another office renames `job` after the term.
Both names then exist, and `conflicts list --all` has a copy of the new one. Nothing is lost. That showed in 2 of 2 runs, and not in a control without the second rename.
It resembles the [discarded deletion](bugs/discarded-deletion-is-not-listed.md), but the [rules](../docs/rules.md#after-the-lease-has-expired) say that renames follow the directory.
In the load, the file had been created during the outage. The same script did not reproduce that variant.

## Scripts in `test/regression/load`

Each ran once, three at a time, after the loads. Twelve moved to that directory meanwhile, and ran on a second such machine at 11b6b403, which has the same product code.

| Verdict | Scripts |
|---|---|
| Passed: 14 | `awaited_group_waits_for_large_upload`, `backlog_on_slow_link_cuts_off_office`, `commit_group_exceeds_request_limit`, `directory_lease_release_too_large`, `failover_with_many_leases`, `hub_failure_separates_large_save`, `hub_memory_for_slow_office`, `large_database_versions_delay_commit`, `large_set_copy_is_truncated`, `manifest_bit_flip`, `many_new_files_become_conflict_copies`, `revoked_filer_uses_returning_hub_node`, `small_save_waits_behind_backlog`, `write_through_start_fails_saves` |
| Expected failure, which showed: 8 | `busy_primary_ends_all_handles`, `colliding_process_ids_change_acl_as_root`, `notification_overflow_is_silent`, `notifications_are_dropped_after_outage`, `overload_of_filer_refuses_other_office`, `overload_of_hub_network_refuses_opens`, `slow_store_stops_all_commits`, `standby_death_blocks_all_saves` |
| Expected failure, which did not show: 3 | `backlog_of_directories_fills_link`, `backlog_of_streams_cuts_off_office`, `removal_of_large_directory_takes_hours` |
