# An import used keys that the shard did not have yet

**Found by.** An independent test of the operator's tools.

**How it showed.** Between the upgrade of the hub from 0.5.0 and that of the first filer, an import overrode an office's save of a name with `µ`, and `--delete` made such a file unreadable. Both exited with 0.

**Cause.** The import always folded names as format 6 does. A shard keeps the keys of format 5 until a later filer uses it, so the import missed the entry and wrote a second one.

**Fix.** The import matches entries by their spelling, and keeps their keys. A new name gets its key of format 5 while the shard has those, unless another name needs that key.

**Cost.** Such names that are imported before any filer has started are migrated when the first one does.

**Test.** `operator_tools/import_before_filer_upgrade_overrides_edit`, `operator_tools/import_before_filer_upgrade_hides_files`.
