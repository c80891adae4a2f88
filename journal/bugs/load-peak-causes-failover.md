# A load peak causes a failover

**Found by.** An independent test of limits.

**How it showed.** With 15% of a core for each filer and 200 users, the primary handed over, and all open handles ended.

**Cause.** It compared its late timer ticks with those of a standby that has a fraction of the work.

**Fix.** It compares its CPU time with what the standby can get. See [Late is not dead](../late-is-not-dead.md#the-handover).

**Test.** `TestOverloadedPrimaryHandsOverOnlyToAStandbyWithMoreCPUTime`, and `load/busy_primary_ends_all_handles`.
