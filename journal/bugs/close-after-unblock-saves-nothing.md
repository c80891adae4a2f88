# After a block had ended, a close succeeded and saved nothing

**Found by.** An independent design review.

**How it showed.** A blocked user's write failed. After `user unblock`, a write and a close through that handle succeeded, but the file kept its old contents.

**Cause.** The block abandoned the handle as if its client had disconnected, and the flush of such a handle returns no error.

**Fix.** [A refusal belongs to its handle](../refusals.md). One without unsaved changes can repeat its write. One whose half save was discarded keeps failing. It costs nothing.

**Test.** `close_after_unblock_saves_nothing`, `TestSaveAfterABlockSucceedsOnlyIfItTakesEffect`.
