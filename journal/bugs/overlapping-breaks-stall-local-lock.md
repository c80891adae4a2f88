# A second lease break stalls a lock on the filer

**Found by.** One failure of `cached_range_lock_admits_local_program` under load.

**How it showed.** A local `F_SETLK` just after an open by Linux's SMB client blocked for 30 s, until the client's program had exited, and was then granted. The script took that for two locks at once.
A loop of that step stalled in 8 of 220 rounds.

**Cause.** The lock asked for a break of write caching while the break of handle caching was not yet acknowledged. That Samba then continues the first break under its epoch,
and that Linux 6.1 ignores such a break, is inferred from the fix's effect. No packets were captured.

**Fix.** The filer sends no break while Samba's record shows one in progress, and checks again every 10 ms. The loop then stalled in none of 217 rounds.

**Not covered.** Two breaks that are sent before Samba has recorded the first, and a break that Samba sends for another client's open.

**Test.** `TestBreakFollowsTheAcknowledgmentOfTheEarlierOne`. `TestBreakEndsARetainedCacheOnlyAfterALaterRequest` now acknowledges the first break in its set-up.
