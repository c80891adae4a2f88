# A takeover moved the log of a half-copied model into a conflict copy

**Found by.** An independent test of clients and connectors.

**How it showed.** A program copied `Tower_backup` into a new directory, and the primary died before `Tower.rvt` existed. The standby continued from the hub's records, and the members became a conflict copy.

**Cause.** The set's lease was implicit in the directory's. The new primary derived such leases only for names with records, and the set's name had none.

**Fix.** A directory lease also covers the names of the shared sets that have records.

**Cost.** None that was measured.

**Test.** `takeover_rejects_copied_model`.
