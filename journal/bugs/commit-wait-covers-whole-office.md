# `revert` and `snapshot create` fail in a busy office, and split unrelated saves

**Found by.** An independent review of the code, and an independent test of the operator's tools.

**How it showed.** Both commands failed for as long as anybody saved a few files a second elsewhere in the tree, and while any save was set aside. A snapshot of one directory gave another office half of a shapefile's long save in another.

**Cause.** They used the wait of `wait-committed`. That needs an instant at which the whole log is empty, and ends every delay of commits in the office.

**Fix.** They now note the log's position, and wait only for the earlier groups with a record beneath their path. Only the deferred steps there, such as a deletion that awaits its replacement, are hastened. A file set keeps its wait even there, so a snapshot has no half of a save. Saves that are set aside are reported instead of awaited. The console's restore and the commands that need a new directory's ID use the same wait.

**Test.** `snapshot_splits_set_save`, `revert_fails_in_busy_office`, `busy_office_refuses_revert_and_snapshot`, and `TestWaitBeneath…`.

**Cost.** Two or three scans of the log for each wait. A snapshot of a set whose save lasts for over 30 s now fails instead of keeping a part of it.
