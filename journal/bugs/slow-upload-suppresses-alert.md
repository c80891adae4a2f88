# A slow link suppressed the alert

**Found by.** An independent test of the users' reports.

**How it showed.** One user rewrote 110 files in 3 s, and no alert fired, because fewer than 100 of them committed in any 70 s.

**Cause.** Each check read only the last 70 s of commits.

**Fix.** For a user whose saves commit more than 30 s late, the check reads back to a minute before the oldest of those saves, by at most 6 hours and 100,000 rows. That is a second read in each check while such a backlog commits.

**Test.** `slow_upload_suppresses_alert`.
