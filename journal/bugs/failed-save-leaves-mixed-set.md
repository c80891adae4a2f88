# A failed save leaves its first members as the heads

**Found by.** An independent check of recorded histories.

**How it showed.** A failover interrupted the save of a shapefile. The closed members committed, and another office edited that mixture.

**Cause.** The filer discarded the writes to the interrupted member, but nothing told the rest of its set.

**Fix.** The loss of a member's writes marks its user's save as failed, also across a failover. The uncommitted members wait for a repetition, and otherwise go to a copy of the set. A save that is interrupted between two closed members leaves no evidence, so it gets 10 s after the takeover, and then commits.

**Test.** `failed_save_leaves_mixed_set`, and the scenarios `failed_save_of_set` and `failover_in_save_of_set`.

**Cost.** A whole save that is still uncommitted goes to that copy too, if its user's next save fails at a member that the first did not change.
