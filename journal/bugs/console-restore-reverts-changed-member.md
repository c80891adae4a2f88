# The console's restore reverted a save of another member that followed the page

**Found by.** An independent, model-run test of the operator's tools.

**How it showed.** After the history of `roads.shp` had been loaded, another office saved `roads.dbf`. The restore succeeded, and that save was only in the history. A new `-wal` or member of a `*.gdb` was deleted.

**Cause.** The form carried the version of the named file alone, although the restore replaces its set.

**Fix.** It also carries a digest of the versions of all files with that stem, or in that document directory. The restore compares it after it has recalled the leases.
The page now lists that directory, and a change of an unrelated file with the same stem needs a reload too.

**Test.** `console_restore_reverts_changed_member`.
