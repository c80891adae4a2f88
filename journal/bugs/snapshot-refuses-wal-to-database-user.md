# The snapshot of a -wal file was refused to a user of its database

**Found by.** An independent, model-run test of [the check at each open](copied-backup-and-journal-lack-acl.md). No release had that check.

**How it showed.** The directory's ACL named a group, and the database's its users. The present `-wal` file was readable, and its snapshot was not.

**Cause.** The hub intersected the two ACLs, which gave an empty one.

**Fix.** The snapshot of contents that the name still has gets the same check at its open as the present file.

**Test.** `snapshot_refuses_wal_to_database_user`.
