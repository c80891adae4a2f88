# A stalled save under a lost lease leaves its temporary file (open)

**Found by.** `TestApplicationsWithLinkRestoredInMidEdit` on an overloaded machine.

**How it showed.** A save by rename stalled for seconds while the link returned. The save became a conflict copy, as it should, but `sav1002.tmp` stayed in the directory although its rename had succeeded. No contents are lost.

**Cause, from reading.** The temporary file is published after 3 s. Its deletion then shares a group with the contested save, and the hub discards the deletions of a contested group.

**Fix.** None was built. The hub must apply that deletion, but it also discards a rename whose contents stay under an uncontested name, and that can be the temporary one.

**Test.** `stalled_branch_save_leaves_temporary_file` is an expected failure.
