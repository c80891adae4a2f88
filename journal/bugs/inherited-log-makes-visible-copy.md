# The checkpoint of an inherited log makes a needless visible copy

**Found by.** An independent, model-run test of SQLite in WAL mode.

**How it showed.** A read-only connection closed last and left the log. The next office's checkpoint made a visible copy. The data was correct.

**Cause.** The filer does not know the base of a log that was not empty at its open.

**Fix.** A save of a log with a known base, and a save of that base, store a hash of both content IDs in `Inode.wal_pair_id`. An open of the log takes the database for its base only if that hash matches both present versions.

Deriving the base from the order of the last changes was not kept: it [hid a replaced database](transaction-on-older-log-hides-replaced-database.md).

Since [locks need the lease](../range-locks.md), `Inode.outdated_log_id` marks the opposite case, and `wal_pair_id` is gone.

**Cost.** A new field in format 5. A log that an earlier release, a copy or an import has written has no known base.

**Test.** `overwrites/inherited_log_makes_visible_copy`. `overwrites/checkpointed_log_hides_replaced_database` checks that a replaced database keeps its visible copy.
