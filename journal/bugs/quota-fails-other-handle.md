# A quota failed the save of another handle

**Found by.** An independent test of [the handling of refusals](../refusals.md).

**How it showed.** After a quota had refused the second write of a save, another handle's overwrite within the file failed at its `fsync`.

**Cause.** The failure belonged to the working copy, which all handles share.

**Fix.** It names the refused handles, and [passes to them](../refusals.md) when another handle saves its own writes. That costs a visible copy of the previous version.

**Test.** `quota_fails_save_of_other_handle`, `TestRefusalFailsOnlyTheSavesOfItsOwnHandles`.
