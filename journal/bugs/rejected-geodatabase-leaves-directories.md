# A `mkdir` or `rmdir` in a rejected geodatabase reached the original (partly open)

**Found by.** The developer of the fix for renames in a rejected geodatabase, as what that fix left.

**How it showed.** Alice's save became a copy. Bob's original gained her new directories, empty, and lost an empty one that she removed.

**Cause.** The hub makes and removes directories outside commits, and so outside branches.

**Fix.** While the office shows its own version, `rmdir` is refused like a rename, unless that edit has made the directory. When the branch ends, the filer removes from the original each new directory that the copy has, unless it has files.

**Open.** The original keeps an empty directory if no save follows the `mkdir`, since only a save adds it to the copy, or if a failover precedes the end of the branch. Refusing `mkdir` would fail the saves that need a new directory.

**Test.** `branch_changes_directories_of_original`. `branch_leaves_last_directory_in_original` is an expected failure.
