# Traffic between hub nodes stalls downloads

**Found by.** An independent test of `af2a8e47`, which caused it.

**How it showed.** Bursts of other traffic between the hub nodes slowed a download on an idle path to 5 MB in 41 s. A steady queue there added over a second to half of the hand-offs.

**Cause.** Downloads paused for any delay, for up to 2 s. A delay that ended sooner counted as their own queue, and lowered their rate to 128 KiB/s.

**Fix.** A pause ends when the downloads' own bytes have left the queue, and one that has not lowered the delay keeps the rate. See [Foreign delays](../hub-egress.md#foreign-delays).

**Test.** `TestDelayOfAnotherCauseDoesNotStopDownloads`, `TestSteadyForeignDelayCostsADownloadOneRoundTrip`, `TestSmallDownloadsDoNotWaitForAForeignDelay`,
`load/bursts_between_hub_nodes_stall_downloads` and `load/delay_between_hub_nodes_pauses_each_download`.
