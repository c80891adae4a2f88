# Deletions from an outage emptied a geodatabase that another office had renamed

**Found by.** An independent pilot with GDAL.

**How it showed.** A cut-off office exported `parcels.gdb` anew, which deletes its files. After the term another office renamed it to `issue1.gdb` to keep that state. When the link returned, `issue1.gdb` became an empty directory, and no conflict was listed.

**Cause.** A key is a directory's ID and a name, so the deletions followed the directory. The hub checked the members and their leases, and the move had touched neither.

**Fix.** [Another office's move contests the deletions and file sets beneath it](../moved-directories.md).

**Cost.** Each record stores its directory's path. After an expired lease session, a commit asks the hub for the path unless the catalog is current and has it.

**Test.** `directories/stale_deletion_empties_renamed_geodatabase`, the scenario `moved_directory_contests_stale_changes`, and `TestReplayDiscardsDeletionsInAMovedDirectory`.
