# A primary with a frozen clock let a user reopen a closed document after its lease had moved

**Found by.** The simulation (`P3`), in seed 930006699 at ca78e8e.

**How it showed.** A cut-off primary was suspended for longer than the term just after a user had closed her document, and its standby restarted. Another office committed three versions. Her next write-open got the first.

**Cause.** The standby could not vouch for the term, but a member of an edit session could continue as long as the primary's own clock showed a valid term.

**Fix.** Without the standby's confirmation, a member who has the file closed continues only for a step of a save. The cost is that such a reopen is refused like any new write-open if the standby has restarted during an outage. A member who still has the file open can reopen it, with the label `MayBeStale`.

**Test.** `TestFrozenClockAloneAdmitsNoNewEditOfAClosedDocument`.
