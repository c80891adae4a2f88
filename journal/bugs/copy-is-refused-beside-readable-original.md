# A conflict copy was refused beside its readable original

**Found by.** An independent, model-run test of [the check at each open](copies-stay-readable-after-move.md). No release had that check.

**How it showed.** A user who reached both through a capability or a working directory could read only the original.

**Cause.** The check included the directories above both files, which the kernel decides on.

**Fix.** The hub leaves out the copy's own ancestors.

**Test.** `copy_is_refused_beside_readable_original`.
