# Filers measure their own latencies, and a limit caps the pacer's rate

The metrics showed outages and backlogs, but could not tell a slow office's cause.

## Measurements

A wrapper of the file system times opens and saves with two readings of the clock and two atomic additions. Prometheus's own histogram would have needed a second copy for the console, so both read one array of counts.

An SMB open that waits for a hand-off returns `EAGAIN`, and Samba repeats it. Timing each call would show a wait of seconds as several short opens, so the attempts of one client are added up.
The key is the client and not the file, because another office's version gets a new node. If a client opens a second file meanwhile, the wait is attributed to that one.
Read-opens are not timed. They rarely wait: a reader waits in its first read, which counts as a miss.

Exact prefetch waste would need a mark on each cached chunk, and is known only at its eviction, days later. The allowance of `journal/projects.md` already tracks which guesses are read, so the metric uses that.
It leaves out prefetch at night, pins and references.

Each report carries the figures of its own interval, about 40 bytes. Totals would have let the reader choose the interval, but a histogram exceeds the 512 bytes of a sample.

## Limits

The scheduler grants bytes at the lower of the pacer's rate and the limit, so the order of urgency stays. The published capacity is capped too, or the windows of uploads and read-ahead would hold
seconds of data. Exempting awaited transfers would keep opens fast, but the limit would then promise nothing to the traffic that it protects.
