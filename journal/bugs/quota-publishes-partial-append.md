# A quota published half of an incremental save

**Found by.** An independent test of [the handling of refusals](../refusals.md).

**How it showed.** An SMB client extended a document with two writes. The second was refused, the close succeeded, and the first became current. Release 0.6.0 kept the last version.

**Cause.** Every SMB handle on a file with bytes counted as one with `O_APPEND`.

**Fix.** Only `O_APPEND` makes a write complete by itself. The appended bytes become a visible copy, as in 0.6.0. The cost is that a log over SMB returns to its last flush.

**Test.** `quota_publishes_partial_append`, `TestQuotaFailsAnIncrementalSaveOverSMB`.
