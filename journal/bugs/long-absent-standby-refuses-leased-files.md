# A standby that returned in an outage after more than a term refused all leased files

**Found by.** The fault test, in two of three runs of 61 faults (seeds 3101 and 3107, at e294ace9 and 232d1abc).

**How it showed.** A filer was down for 16 or 20 s, at a term of 10 s, and returned 4 or 5 s after the link had failed. An editor's `close` waited for it and succeeded. The reopen failed with `EACCES`,
as did the office's other write-opens of that file.

**Cause.** The standby confirms a term from the last reading of its clock, which was from before its absence. The renewals since then did not count.

**Fix.** The confirmation adds the time from that reading to the last renewal. It takes the shorter of the primary's measurement and that of the hub's wall clock, so a step of one clock adds nothing,
and 9/11 of it, for the drift of both filers. The addition is not stored, and a takeover does not use it: the new primary's own clock may have stood still during its absence.

The drift takes 2/11 of the absence from the term, so nothing is left after 5.5 terms. A refusal is then the only safe answer: the same readings result if the standby's clock is slow, the primary's is fast,
and the primary has been frozen until another office has committed. A restart of the primary's process loses the addition too.

The fault test had required every such reopen to succeed. It now accepts a refused reopen after an acknowledged save in place if the office is cut off, and a filer has returned during that outage
a term or more after it went down. It cannot model the addition, because its record lacks the times of readings and renewals. So it also accepts the two runs above, and the script checks the addition.

**Test.** `long_absent_standby_refuses_leased_files`, `TestStandbyDurationIncludesOnlyTimeThatBothClocksMeasured`.
`standby_absence_shortens_term` shows the remaining refusal, and is expected to fail.
