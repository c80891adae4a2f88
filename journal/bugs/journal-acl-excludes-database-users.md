# A journal's ACL excluded users of its database

**Found by.** An independent, model-run test of the access fixes. No release had the bug.

**How it showed.** With a colleague's `-wal` or `-journal` present, SQLite could not open the database or commit.

**Cause.** The journal got the intersection of the inherited ACL and the database's, which can be empty. A copy would not suffice: it can lack the right to delete, and misses later changes of the database's ACL.

**Fix.** The rule was reverted, at the cost of [the exposure that it had ended](copied-backup-and-journal-lack-acl.md).

**Test.** `journal_acl_excludes_database_users`, `journal_acl_blocks_colleagues_commit`.
