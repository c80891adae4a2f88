# Prefetch delays opens at a saturated hub node

**Found by.** The benchmark `failover` with 200 offices, and an independent test of limits.

**How it showed.** The slowest opens began in the first seconds of a peak, on idle links. On one machine with a limited hub network, prefetch doubled the p99 open wait, and downloads queued for up to 2 s in front of Raft.

**Cause.** The limit on a node's downloads started as infinite, followed an average that lags, and had no classes.

**Fix.** It starts low, pauses while the network has a queue, and serves awaited downloads first. See [A hub node pauses its downloads](../hub-egress.md).

**Test.** `TestEgressFillsTheLinkWithoutALongQueue`, `TestBackgroundDownloadsGetWhatAwaitedOnesLeave`, `TestStreamThatWaitsForTheNetworkSendsHeartbeats`, `TestPromotionRepeatsTheGrantWithoutAHeartbeat`,
`TestPaddingThatWaitsAtTheHubDoesNotFillTheWindow`, and `load/overload_of_hub_network_refuses_opens`.
