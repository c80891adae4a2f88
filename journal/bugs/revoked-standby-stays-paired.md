# A revoked standby went on receiving saves for up to 25 s

**Found by.** A suspicion from an independent, model-run test of the operator's tools.

**How it showed.** `status` showed it as in sync 15 s after `revoke`, although the manual says about 10 s.

**Cause.** The primary had the revocation within 10 s, but checked its outgoing connections only at their next idle probe, every 15 s.

**Fix.** An outgoing connection checks at each read, as an incoming one did.

**Test.** `revoked_standby_stays_paired`.
