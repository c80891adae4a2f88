# A failover undid an emptying whose last close was a child's

**Found by.** The developers, as a limit of [an earlier fix](acknowledged-emptying-undone.md).

**How it showed.** A program emptied a file for a child, which wrote nothing. If the primary died between the child's exit and the kernel's release, the old contents returned.

**Cause.** Only the opener's close asked whether it was the last.

**Fix.** The close of an empty file by an inheriting process asks too: it is the last if neither that process, nor the opener, nor their descendants have a descriptor.
The cost is up to three scans of `/proc` in such a close.

**Test.** `inherited_emptying_is_undone`.
