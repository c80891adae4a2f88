# A standby whose disk had filled never rejoined

**Found by.** An independent test of durability.

**How it showed.** An outage filled the standby's disk. All saves then committed, but the standby stayed out while an SMB client had 12 MiB unflushed. In the next outage every save failed with `ENOSPC`.

**Cause.** The standby released its old saves only when it applied the catch-up, which first needed room for the present ones.

**Fix.** A full standby first gets a snapshot whose drafts are in their uploaded form, which has no bytes, and then the real one. The history of the first is in no primary's, so the standby cannot count with it.
This happens only once the hub's set has been drained, because until then the standby may be a save's second place.
Sending only the deletions was rejected: it leaves records that never existed together, and a machine that is alone serves reads from them.

**Cost.** One more copy of the records. A full standby stays out until the backlog is uploaded.

**Test.** `durability/full_standby_never_rejoins`, `TestFullStandbyReleasesItsOldSavesBeforeItGetsNewBytes`, `TestFullStandbyKeepsItsSavesUntilTheHubHasTheirSuccessors`.
