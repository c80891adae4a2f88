# A backlog filled the control connection and cut off its office

**Found by.** An independent test of the system's limits.

**How it showed.** After an outage, 15,000 new directories downloaded up to 1.9 GB at 50 Mbit/s. The offline marker appeared, and write-opens failed with `EROFS`.
3,000 small files did the same at 2 Mbit/s, and 2,000 files with two named streams of 64 kB at 50 Mbit/s.

**Cause.** Each grant carried its directory's changes, and each grant of a new name is such a change, so the bytes were quadratic. New directories and extended attributes did not count against the commits in flight.
Heartbeats waited in one queue with all responses, also with those that the caller had given up on.

**Fix.** [One budget](../commit-budget.md) counts the control bytes of every commit until the change feed has repeated it. The requests that serve commits share 64 KiB of carried changes.
Heartbeats and recalls go first, and users' calls have a queue of their own. The hub drops an abandoned call's response, and a commit's response omits the attributes that its request had.

**Cost.** At most 768 new directories are in flight at first. A grant for a backlog's commit is usable for an edit only once the feed has caught up.

**Test.** `load/backlog_of_directories_fills_link`, `load/backlog_on_slow_link_cuts_off_office`, `load/backlog_of_streams_cuts_off_office`, `TestGrantsOfABacklogDoNotRepeatEachOther`,
and the tests in `committer/budget_test.go` and `transport/lanes_test.go`.
