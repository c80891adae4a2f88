# A failed save leaves its first members as the heads

**Found by.** An independent check of recorded histories.

**How it showed.** A failover interrupted the save of a shapefile. The closed members committed, and another office edited that mixture.

**Cause.** The filer discards the writes to the interrupted member, but nothing tells the rest of its set.

**Fix.** None; the bug is open. In bbafa3db the uncommitted members waited for a repetition, and otherwise went to a copy of the set. That [discarded other changes](failed-save-diverts-later-changes.md), and was undone.

**Test.** `failed_save_leaves_mixed_set` is an expected failure.
