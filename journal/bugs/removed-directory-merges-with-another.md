# A directory that was made and removed in one outage merged with another office's

**Found by.** An independent test of the change that [logs such removals](../removal-of-unsent-directories.md).

**How it showed.** A removed scratch directory gave its owner and mode 0700 to another office's directory of that name. The conflict copy of a geodatabase that was exported twice
had the other office's tables, and a subdirectory that was made twice got a conflict name. `rm -r out; mv out.new out` failed with `EROFS`.

**Cause.** The `mkdir` of the removed directory committed. The hub merged it with the other directory, and then refused the `rmdir`.

**Fix.** The removal is logged only if the directory has another user's change or contents, or a version that is due to become a conflict copy. Otherwise its records are dropped.

**Cost.** The remover's own saves in such a directory reach no history. A removal that is still logged has the effects above.

**Test.** `removed_directory_locks_out_other_office`, `recreated_geodatabase_copy_mixes_offices`, `recreated_subdirectory_splits_geodatabase_copy`, `TestDirectoryOfAnOutageTakesTheNameOfARemovedOne`.
