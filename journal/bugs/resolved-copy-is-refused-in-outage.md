# A resolved conflict copy was refused during an outage

**Found by.** An independent, model-run test of [the check at each open](copies-stay-readable-after-move.md). No release had that check.

**How it showed.** A user who had been refused a copy was still refused in an outage, after `conflicts resolve --keep both`.

**Cause.** The filer kept the hub's last answer by the copy's name.

**Fix.** It keeps the answer by name and version. An edit of the copy therefore also ends that answer, until the next open with a link.

**Test.** `resolved_copy_is_refused_in_outage`.
