# A pair that had just formed refused its leased files in an outage

**Found by.** An independent, model-run test of [the fix for a restarted pair](restarted-pair-waits-for-link.md).

**How it showed.** The former primary rejoined after a failover. After a cut at once, or a cut 5 s later and a restart, a write-open of a leased file failed with `EACCES`.
So it did if the standby stopped before the cut and returned during it.

**Cause.** The standby confirms a term from a reading of its clock before the renewal. A renewal during its absence erased that reading, and so did a failover. The next one was stored up to 10 s after the return.

**Fix.** Any earlier reading of that clock is a safe start, so the last one stays, and a new primary takes it from its partner's stored term. It is marked as old, because it does not prove that a term has passed.
A reboot starts a new clock. So the primary also renews within 0.1 s of its partner's first answer, and stores that renewal at once.

A machine that reboots during the outage can confirm nothing: the primary's clock would be the only one, and it may have been frozen.

**Test.** `rejoined_pair_refuses_leased_files`, `standby_returns_in_outage`, `TestTermIsRenewedAndStoredWhenARebootedStandbyAnswers`.
