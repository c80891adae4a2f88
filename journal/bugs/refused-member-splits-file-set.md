# A refused member splits a file set

**Found by.** An independent test of [the handling of refusals](../refusals.md).

**How it showed.** A quota refused the first write to the last member of a shapefile, and the two others became current.

**Cause.** As for [any failed member](failed-save-leaves-mixed-set.md), nothing tells the rest of its set.

**Fix, in part.** A refused write counts as a failed member, whatever the order of the closes, so the others wait for the repetition, with the same limits. In b1a3ec2c and 18b60f2f they went to a copy, which [was undone](failed-save-diverts-later-changes.md).

**Test.** `refused_member_splits_file_set`. It passes only because it watches for 20 s, and the wait takes 2 minutes. The set is still split afterwards, or as soon as another office asks for it.
The expected failures `unrepeated_refused_save_leaves_mixed_set` and, for an interrupted member, `unrepeated_save_leaves_mixed_set` show that.
