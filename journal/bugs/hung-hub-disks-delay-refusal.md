# Hung hub disks delayed the refusal of opens

**Found by.** An independent test of the change that [tells late from dead](../late-is-not-dead.md).

**How it showed.** With hung disks on two of three hub nodes, a write-open got `EROFS` after 30.8 s instead of 5.8 s.

**Cause.** Such a node still answers its peers, so `HearsMajority` counted it and the shards were reported as late.

**Fix.** A node does not count once one `fsync` has lasted for 1 s. A peer shows that by reporting a slow disk while the counter in its stamps stands still, so no message has changed. The open fails after 5.7 and 5.8 s.

The report of a slow disk alone was rejected without a trial, because it is set after 250 ms and so also by a busy disk.

**Test.** `TestShardIsNotLateWhileAMajorityOfItsDisksHang`, `load/hung_hub_disks_delay_refusal`.
