# An open that raced with a save's rename hid that save

**Found by.** An independent, model-run audit. It needs no fault.

**How it showed.** A colleague's outdated save made a listed copy instead of a visible one: in 156 of 399 races through the mount. Over SMB it showed in more than 38 of 150.

**Cause.** An open names a node, which the kernel has resolved earlier. If the save's rename came in between, the load was recorded under the backup's name, and the document's name had no record.
A write-open went to the backup, and a read through a write handle that a rename had overtaken was not recorded under the document's name either.

**Fix.** A node keeps the last 8 names that it has left, for any rename of a file that may have editors. An open by another client counts under those names too, and a colleague's
write handle is treated like one that was open before the rename. That ends with the first lookup after the kernel's cached entries have expired.

| Other option | Why not |
|---|---|
| End it at any lookup of the new name, as the version label does | The saver's own `stat` of its backup would end it while the open is on its way |
| Only for names that look like backups | Misses a rename into a new directory, and two renames |
| `ESTALE`, so that the kernel resolves the path again | Samba reopens by descriptor, which resolves nothing. Not built. |

**Cost.** A client that opens the new name on purpose within 0.5 s counts as having loaded the former one, which can make a needless visible copy.
An open is still missed if it takes over 0.5 s from its lookup to the filer, and somebody looks up the new name meanwhile.

**Test.** `overwrites/open_during_rename_hides_edit`, `overwrites/open_races_with_rename`.
