# A busy hub network refuses opens

**Found by.** The benchmark `failover` with 200 offices. An independent test of limits traced it.

**How it showed.** With a queue of 2 s at each hub node and no failure, up to 212 of 224 write-opens got `EROFS`.

**Cause.** A shard that a heartbeat's response left out counted as failed, and so did a heartbeat that was slow or that a move to another node ended.

**Fix.** The hub names the shards that are only late, and a heartbeat follows a move. See [Late is not dead](../late-is-not-dead.md).

**Test.** `TestOpenWaitsForALateShardUntilItsDeadline`, `TestShardIsLateOnlyWhileAMajorityOfItsNodesIsHeard`, `TestOfficeIsNotCutOffWhenResponsesBecomeSlowAtOnce`,
`TestOpenCompletesWhileEveryResponseTakesLongerThanItsTimeout`, `TestHeartbeatFailsOnlyIfNoNodeAnswers`, `TestNodeWithoutCurrentRevocationsOnlyReportsLateShards`, and `load/overload_of_hub_network_refuses_opens`.
