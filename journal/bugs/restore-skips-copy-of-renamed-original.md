# A restore omitted the conflict copy of a renamed original

**Found by.** An independent, model-run test of the operator's tools.

**How it showed.** After `mv plan.txt final.txt; rm *`, the restored directory lacked the unresolved copy.

**Cause.** A renamed original counted as one that had stayed, so the copy's deletion looked like a resolution.

**Fix.** The restore follows the renames [up to the copy's removal](restore-revives-resolved-copy.md). It restores the copy if the original had left the directory by then, or has been deleted.

**Test.** `restore_skips_copy_of_renamed_original`.
