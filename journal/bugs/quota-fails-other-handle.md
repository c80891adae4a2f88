# A quota fails the save of another handle

**Found by.** An independent test of [the handling of refusals](../refusals.md).

**How it showed.** After a quota had refused the second write of a save, another handle's overwrite within the file failed at its `fsync`.

**Cause.** The failure belongs to the working copy, which all handles share.

**Fix.** Open. Letting that save succeed [published half of the refused one](quota-publishes-half-through-other-handle.md), and was undone. The error is reported, and the bytes are in a listed copy.
A fix would have to [undo the refused handle's writes](../refusals.md).

**Test.** `quota_fails_save_of_other_handle`, an expected failure.
