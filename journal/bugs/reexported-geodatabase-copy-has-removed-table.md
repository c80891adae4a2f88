# The copy of a geodatabase that was exported anew has a table of the removed one

**Found by.** An independent test of moved and removed directories.

**How it showed.** A cut-off office removed `x.gdb` and exported it again, and another office edited it. The conflict copy had the new tables, and one that only the removed geodatabase had.

**Cause.** The hub refuses the `rmdir`, so the second directory merges into the first. Its branch then began from the catalog, which has the tables whose deletion the hub had discarded.

**Fix.** At that merge the filer lists the directory and begins a branch in which each of its files is absent. If there is one, apart from lock files, the branch is kept as a copy, so an export whose names are all free does not mix with the original either.

**Not covered.** The files in subdirectories of the removed document directory stay in the copy. The replay of a failed filer's log was not tried.

**Test.** `reexported_geodatabase_copy_has_removed_table`, and the scenario `reexported_geodatabase`. `reexported_geodatabase_copy_keeps_subdirectory_table` is an expected failure.
