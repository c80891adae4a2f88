# A stalled save under a lost lease left its temporary file

**Found by.** `TestApplicationsWithLinkRestoredInMidEdit` on an overloaded machine.

**How it showed.** A save by rename stalled for seconds while the link returned. The save became a conflict copy, as it should, but `sav1002.tmp` stayed in the directory although its rename had succeeded. No contents are lost.

**Cause.** The temporary file is published after 3 s. Its deletion then shares a group with the contested save, and the hub discards the deletions of a contested group.

**Fix.** From mutation revision 3 on, the hub applies that deletion if its lease is current and a save on a branch has the same file. The name stays if a discarded rename relies on it for its contents.

**Test.** `internal/hub/state/testdata/commits/published_temporary_file`, `TestSaveToAPathThatLeadsToAnotherEntryBecomesAConflictCopy`.
