# The peak at full size in 0.7.0: where the time goes

## Questions for separate machines

One machine with 32 cores cannot hold 200 or 400 offices at their load, nor the 127 GB of 40 offices with files of 4 MB. Since [the last such runs](full-size-peak.md), the feed, the hub's cost of an open,
the start of prefetch and the treatment of late nodes have changed.

1. Is the p99 open wait of 200 offices within 0.75 s, and do the head office's 2,000 connections return within 5 s?
2. With caches of 75% of the working set, are opens still wrongly refused, and how far is the wait from what the misses force?
3. Do 400 offices at ten times the load stay within 0.75 s without a refusal? How does `c23f99d5` do on the same machines?
4. Do 40 offices stay within 0.78 s, and their saves within 0.3 s, when an office returns from a real outage of 20 minutes?
