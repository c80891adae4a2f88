# A takeover from the hub's records undid changes that had a valid lease

**Found by.** An independent test of clients and connectors.

**How it showed.** The standby was down, and the primary died with an uncommitted deletion, rename or save of `plan.dwg`. Another office had the idle lease of `plan.pdf`.
After the takeover the deletion and the rename were undone, and the save was only in a conflict copy.

**Cause.** The takeover drops the lease table, which had the lease session's generation. So the filer took the session for expired, and gave each file set in the log a branch.
Its catalog was empty too, so it recalled no other member, and the hub counted the idle lease as a contest.

**Fix.** The generation, the cursor of the revocations and the last revival are stored with the log, so the hub has them when it has the log. Before a branch commits,
the filer lists its directory and recalls the members that it finds.

**Cost.** One small record for each shard and opening of its lease session.

**Test.** `takeover_undoes_changes_beside_foreign_file` and `TestTakeoverKeepsChangesBesideAnotherOfficesFile`.
