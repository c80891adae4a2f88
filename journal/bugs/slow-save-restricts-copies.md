# A save through a private directory restricted the document's copies

**Found by.** An independent, model-run test of the access fixes. No release had the bug.

**How it showed.** After `mv plan.txt work/old; sleep 4; mv work/new plan.txt`, the conflict copy and the backup of a public document had mode 0600.

**Cause.** The hub restricted them at the commit of the first rename, and nothing lifted that.

**Fix.** The rule was reverted, at the cost of [the exposure that it had ended](copies-stay-readable-after-move.md).

**Test.** `slow_save_restricts_copies`.
