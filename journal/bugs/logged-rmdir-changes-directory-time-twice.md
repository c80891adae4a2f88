# A logged `rmdir` changed its parent's time twice

**Found by.** The CI, once every `rmdir` was logged.

**How it showed.** The parent's modification time advanced again when the removal committed.

**Cause.** The office used the time of the call, and the hub that of the commit.

**Fix.** The request carries the time of the call.

**Test.** `TestDirectoryTimes/names`.
