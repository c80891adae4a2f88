# A revert missed the saves that another office was still uploading

**Found by.** An independent test of the operator's tools, and one of the users' reports.

**How it showed.** The revert exited with 0, and the encrypted versions committed afterwards.

**Cause.** It waited only for its own office, and read the log once.

**Fix.** It first recalls the other offices' leases beneath the path, which they return only after their commits. At the end it reads the log again, and plans again if that has a new change of the user. Each recalled lease costs its office one round trip at the next write-open.

**Test.** `revert_misses_backlog_of_connected_office`, `revert_misses_uploading_saves`.
