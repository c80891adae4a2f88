# `restore` omitted a conflict copy that had moved away with its original

**Found by.** An independent, model-run test of the fixes to `restore`.

**How it showed.** After `mv project/* trash/`, the restore of `project` lacked the copy, and exited with 0.

**Cause.** The copy's name sorts first, so it moved while its original was still there. That counted as a resolution.

**Fix.** A copy that has moved to another directory is restored if its original has left the directory too, at any time.

**Test.** `operator_tools/restore_omits_copy_moved_with_original`.
