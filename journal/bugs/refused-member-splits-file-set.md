# A refused member splits a file set

**Found by.** An independent test of [the handling of refusals](../refusals.md).

**How it showed.** A quota refused the first write to the last member of a shapefile, and the two others became current.

**Cause.** As for [any failed member](failed-save-leaves-mixed-set.md), nothing tells the rest of its set.

**Fix.** None; the bug is open. In b1a3ec2c and 18b60f2f a refusal sent the other members to a copy, by a mechanism that [was undone](failed-save-diverts-later-changes.md).

**Test.** `refused_member_splits_file_set` is an expected failure.
