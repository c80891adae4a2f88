# A database's conflict copy never got its journal

**Found by.** An independent, model-run test of the documented limits.

**How it showed.** The standby lost its disk while a journal was uploading, and the primary died after the database's next save. The survivor made a copy of the
database alone. The primary's return made a second, complete copy, and nothing told them apart.

**Cause.** The hub completes a copy when a missing member arrives, but left journals out, because a journal fits only one version of its database.

**Fix.** The hub marks such a copy as incomplete. A later salvage that has the same save of the database continues it. Until the only disk with the journal
returns, the copy lacks it.

**A second cause.** Under load the script still failed in 2 of 30 runs, and in 1 of 3 that killed the primary straight after the `fsync`. The hub then had the database's flush record, but not yet
its record in the log. The salvage of a flush record has another edit session, so the primary's replay did not count that save as taken. It applied both files to the heads,
and the copy stayed incomplete. The hub now recognizes the save by its version.

**Tests.** `set_copy_lacks_member`, `TestReplayCompletesTheCopyOfAFlushRecord`.
