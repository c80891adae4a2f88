# The versions of a busy database delayed its commit for minutes

**Found by.** The [audit](../audit.md#a-database-that-stayed-uncommitted).

**How it showed.** Two users' transactions in a WAL database stayed uncommitted for two minutes. An outage then put 60 of them in a conflict copy.

**Cause.** With several connections, each transaction is a version of the log. Versions above 64 KiB were uploaded one after another, at a round trip each, so faster transactions made an ever longer backlog.

**Fix.** The later versions of a file follow its first one in concurrent batches of 16 MiB. After 100 transactions in 11 s at a round trip of 250 ms, the commit took 26.6 s more, and now takes 3.7 s (one or two runs each, on a busy machine).
With random changes in place, all 41 versions of a file had the right bytes, also after a kill of the hub or a failover as the upload began.

**Cost.** The versions of one batch are not sent as differences from each other: 4.5 MB instead of 4.3 MB in that run.

**Large files.** A batch first counted whole sizes, so the versions of a file above 8 MiB still took a round trip each. It now counts the staged blocks that each version has added since the batch before.
100 transactions beside a log of 20 MB had not committed after 25 s at 400 ms, and now have. Versions that each rewrite over 8 MiB still go one by one.

**Test.** `hangs/database_versions_delay_commit`, `TestLaterVersionsShareRoundTripsAfterTheFirst`, `load/large_database_versions_delay_commit`, `TestSmallChangesOfALargeFileShareRoundTrips`.
