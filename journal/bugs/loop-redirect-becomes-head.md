# A failover made half of a loop's output the head

**Found by.** An independent, model-run test of the mount.

**How it showed.** The primary was stopped during `for ...; do COMMAND; done > report.csv`. The script failed, and every office had its first 140 lines as the head.

**Cause.** The close by a child counted as unfinished only after [a second without a release](half-redirect-becomes-head.md). A loop whose commands end more often never reached that.

**Fix.** If a child's close would replace a version, and [is not the first](failover-reverts-successful-redirect.md), the filer looks in `/proc` whether the process that opened the file still has it open. If so, the flush record is unfinished from the start, and that process's last close confirms it.
Cost: one scan of its descriptors for each such close, and one more round trip to the standby at the last. The second still applies if the opener has closed its own descriptor.

**Test.** `orderly_stop_publishes_half_redirect`, `TestSecondChildsCloseEndsNoSaveWhileTheOpenerHoldsTheFile`.
