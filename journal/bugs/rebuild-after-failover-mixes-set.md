# A rebuild of the hub mixes the copy of a file set if an office has lost its catalog (open)

**Found by.** Reasoning about the restore, and then a script.

**How it showed.** While the object store was down, one office renamed new members of a shapefile into place, and a second office replaced one of them. The hub was lost, and the first office stayed away.
In the second, a filer with an empty disk took over, and its partner returned with the commit. That became a conflict copy, with the archive's older `.shp` beside its `.dbf`. The heads were not mixed.

**Cause.** An office resends other offices' members from its catalog. A filer that takes over without being in sync has none, and the partner's is replaced. An ordinary failover keeps the catalog.

**Fix.** None.

**Failed attempts.** The script fails in the same way with each.

- The filer sent an edited set to a copy if its catalog was older than its log. Such a takeover drops the log too, so the rule never applied.
- The hub said in its response that a commit was unarchived, and the filer then stored the set's other heads with the commits to resend. A filer with an empty disk serves only after the hub's wait,
  so they are not trusted, and they follow the commit that has already made the copy.

**Test.** `rebuild_after_failover_mixes_set` is expected to fail.
