# A `chmod` by path changed a member that had just moved to a copy

**Found by.** An independent, model-run test of [the fix for partly replaced file sets](partly-replaced-set-splits-save.md).

**How it showed.** Within 100 ms of Alice's diverted save, Bob's `chmod 600` of a member succeeded, and the original kept its mode.

**Cause.** The kernel's cached name still led to the node that had moved.

**Fix.** While that name may be cached, an attribute change by a client without a write handle on the node starts again from the path. One through an inherited or read-only descriptor fails with `ESTALE` during that time.

**Test.** `chmod_reaches_diverted_member`, `TestCachedNameDoesNotChangeAMemberThatHasMovedToTheCopy`.
