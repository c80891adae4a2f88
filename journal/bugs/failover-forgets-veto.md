# A failover let another office move a directory above an open file

**Found by.** An independent test of recorded histories, as a lead from the code. A scenario confirmed it.

**How it showed.** The primary failed after it had received the announcement of a directory's move, and before its veto had reached the hub. The move succeeded within the term, although a file beneath was open.

**Cause.** The veto was only in memory, while the cursor behind the announcement was stored. The next primary's first poll therefore acknowledged the move.

**Fix.** A shard's cursor is not stored while it has an undelivered veto. The next primary gets the announcement again, and vetoes it for the recovered edit session.

**Cost.** After a failover, the changes since that announcement are fetched once more.

**Test.** The scenario `failover_forgets_veto`.
