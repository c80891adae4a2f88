# A backup's restore skipped a member that another office had last changed

**Found by.** An independent, model-run test of the fixes of the restore.

**How it showed.** The heads had that member from the backup beside the newer ones, and the uncommitted save went to a copy without it.

**Cause.** The hub left a witnessed version to its author, who still had the lease. That is right after a rebuild, but a backup also lacks commits that the author has forgotten.

**Fix.** After the restore of a backup, the hub takes the version from the witness.

**Test.** `backup_restore_revives_member_deleted_elsewhere`.
