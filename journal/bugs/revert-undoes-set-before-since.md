# A revert undid the save of a file set from before its start time

**Found by.** An independent test of [the 10 quiet seconds](../end-of-a-set-save.md).

**How it showed.** A shapefile was saved, and damaged 5 s later. `revert --since` with a time between the two undid both.

**Cause.** A revert selects by commit time. Both saves had one commit, and so one row of the activity log.

**Fix.** For the first commit of each set in the period, the revert reads the save times. If all precede the period, it leaves that commit. If each member has equally many earlier versions and a later one, it returns to the last earlier ones.
In any other case the period may begin within a save, so the whole commit is undone. A save that stays is listed, because a time that was copied from `activity` is a commit time, and may be meant to include it.

A second independent test reverted only the member that preceded the start time, and the rest of its save stayed. The scope is now widened to the whole set first (`revert_of_early_member_keeps_save`).

| Option, rejected without a trial | Why |
|---|---|
| Select all rows by save time | A time between two members would mix the set, and a slow clock in an office would hide damage. |
| Commit the first save when a member is saved again | A program can return to a member within one save. The commit would still follow the start time. |
| Commit at once when every member has been saved | Most saves leave the `.prj` alone, and one that adds a member after a pause would be split. |
| Give the commit an earlier time | A snapshot of that time would change afterwards. |

**What remains.** A save that a later one of the same edit session has superseded reaches no history. `restore --at` still compares commit times, as Previous Versions and snapshots do; no fix was tried.

**Test.** `revert_undoes_save_before_since` and `revert_keeps_whole_saves_of_sets`. `restore_misses_set_before_its_commit` and `revert_undoes_superseded_save_of_set` are expected failures.
