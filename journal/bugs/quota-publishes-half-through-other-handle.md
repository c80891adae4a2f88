# Another handle's save published half of a refused save

**Found by.** An independent test of [a fix for the saves of other handles](quota-fails-other-handle.md), which had caused it.

**How it showed.** A quota refused a save of a shapefile's table halfway. A colleague wrote one byte to the table and closed it, and every office read the partial save.

**Cause.** 7e7761a2 ended the failure for a handle whose own writes had all succeeded. The handles share one working copy, so its save had the refused handle's writes too.
The wrong guess was that a visible copy of the previous version makes that acceptable.

**Fix.** The change is undone, since the earlier bug reports an error and keeps the last whole save current.

**Test.** `quota_publishes_half_through_other_handle`, `TestLaterWriteDoesNotPublishARefusedSave`.
