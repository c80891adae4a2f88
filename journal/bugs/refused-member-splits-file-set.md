# A refused member split a file set

**Found by.** An independent test of [the handling of refusals](../refusals.md).

**How it showed.** A quota refused the first write to the last member of a shapefile, and the two others became current.

**Cause.** Only a member with an unsaved write could fail the save of its set.

**Fix.** A refused write fails it too, at the refusal and again at the release of its handle. If that member is closed first, the failure applies once another member with unpublished writes follows within 0.3 s. A later close still splits the set. The cost is that the other members wait for a repetition.

**Test.** `refused_member_splits_file_set`, `TestRefusedMemberKeepsItsSetWholeInAnyOrderOfCloses`.
