# The restore of a backup mixed a file set that nobody was editing

**Found by.** Reading the code, after one restore had mixed a set without an uncommitted save.

**How it showed.** Two offices saved members of a shapefile after the backup. The restored set had the first office's newer `.shp` beside the backup's other members.
And a user who opened a leased member during the restored hub's wait saved on top of a lost version, beside the backup's members.

**Cause.** An office with a lease in a set resent the other offices' newer heads, as after a rebuild. After a backup's restore nobody resends the rest. And the office
kept its idle leases, although it had resent nothing of their sets.

**Fix.** After the restore of a backup an office resends only edited sets. When the first shard reports that restore, it surrenders its leases outside those sets, in all shards.
The cost: while the hub waits for another office, a leased file that was closed at the restore cannot be opened for writing.

**Test.** `TestBackupRestoreResendsNoMemberOfASetThatNobodyEdits`, `TestEditDoesNotBeginOnAVersionThatTheRestoredBackupLacks`.
