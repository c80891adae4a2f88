# A quota undid an acknowledged append

**Found by.** An independent design review.

**How it showed.** One child of a script appended to a log, and the next met a quota. The first line left the log, and two visible copies took the directory to 280% of its quota.

**Cause.** Any failure withdrew the node's flush record, even a final one, and failed the working copy of all appenders.

**Fix.** A final flush is published at once, so no failure can withdraw it. A quota fails only the refused append. The copy of any other refused save is listed. [The costs](../refusals.md#costs) are one more batch for such a flush.

**Test.** `quota_undoes_acknowledged_append`, `TestFailureDoesNotWithdrawAnAcknowledgedAppend`, `TestAppendsStayWhenAQuotaRefusesALaterOne`.
