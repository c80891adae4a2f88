# A file of a rejected geodatabase reached the original

**Found by.** An independent, model-run test of the fixes of file sets.

**How it showed.** Alice still had a rejected `*.gdb` open, and made a subdirectory. In a second outage she saved a file there and exited. Bob's original got that file, and her copy lacked it.
A directory that she made in that outage stayed in the original too.

**Cause.** A new subdirectory joined the tree only when its first save began to commit. The branch could end before that, and forgot directories that were still in the log.

**Fix.** Before a diverged tree ends, the edited directories of its document join it, and keep it until they have committed. Directories that an outage keeps in the log are moved to the copy after their commit,
unless the filer fails over first.

**Test.** `second_outage_leaks_branch_into_original`, `mkdir_after_offline_save_stays_in_original`, `TestSaveInANewDirectoryKeepsTheBranchOfItsTree`, `TestNewDirectoryOfARejectedTreeEndsOnlyInTheCopy`.
`failover_leaves_directory_in_original` is expected to fail. Its directory has committed before the failover.
