# A restore omitted the conflict copy of a renamed original

**Found by.** An independent, model-run test of the operator's tools.

**How it showed.** After `mv plan.txt final.txt; rm *`, the restored directory lacked the unresolved copy.

**Cause.** A renamed original counted as one that had stayed, so the copy's deletion looked like a resolution.

**Fix.** The restore follows the renames. A later deletion, or a move to another directory, restores the copy, even one that a user had discarded.

**Test.** `restore_skips_copy_of_renamed_original`.
