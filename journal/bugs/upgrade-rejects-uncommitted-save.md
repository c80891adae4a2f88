# An upgrade rejected an uncommitted save of a name with a micro sign

**Found by.** An independent test of upgrades.

**How it showed.** A cut-off office saved `mesh 5µm.dwg` under 0.5.0, and every node was upgraded. The save became a conflict copy, although its lease was valid.

**Cause.** The hub moved the name to its new key. The log still had the record under the former one, where its base was no longer the head.

**Fix.** Before such a record commits, the filer looks for its base under the new key, and moves the records of the name there.

**Cost.** One listing for each such record. A filer that still runs 0.5.0 when its link returns gets the conflict copy, and so does a commit that the migration overtakes in flight.

**Test.** `upgrade_rejects_uncommitted_save`.
