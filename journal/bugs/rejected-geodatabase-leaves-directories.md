# A `mkdir` or `rmdir` in a rejected geodatabase reached the original

**Found by.** The developer of the fix for renames in a rejected geodatabase, as what that fix left.

**How it showed.** Alice's save became a copy. Bob's original gained her new directories, empty, and lost an empty one that she removed.

**Cause.** The hub makes and removes directories outside commits, and so outside branches.

**Fix.** While the office shows its own version, `rmdir` is refused like a rename, unless that edit has made the directory. When the branch ends, the filer removes from the original each new directory that the copy has, unless it has files.

At first the original kept a directory if no save followed the `mkdir`, since only a save added it to the copy, or if a failover preceded the end of the branch.
The branch now stores its new directories, and its end sends one more commit that gives the copy those that it lacks. That and the removals are repeated after an outage,
but not if the filer dies in the few round trips that they take. A `mkdir` while only handles that a failover has lost keep the branch belongs to a new edit, and stays in the original.

**Test.** `branch_changes_directories_of_original`, `branch_leaves_last_directory_in_original`, `TestNewDirectoryOfARejectedTreeEndsOnlyInTheCopy`, `TestNewEditAfterAFailoverKeepsItsDirectoryInTheOriginal`.
