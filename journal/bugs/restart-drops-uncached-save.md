# A restart dropped the local copy of a save that had just committed

**Found by.** An independent review of [the cache's writer](../slow-disk-hand-offs.md).

**How it showed.** The caches' file systems were frozen during a save, and both filers restarted in an outage. The file then gave `EHOSTUNREACH`. With `ca4ebc32` it was readable.

**Cause.** An uploaded chunk waits in memory for the cache's disk, and the commit releases the save's other copy. `Store.Close` discarded such chunks.

**Fix.** `Store.Close` writes them first. A stop takes that much longer on a slow disk.

The same review found that a canceled batch kept waiting for the writer's memory, and kept its share of the downloads' limit meanwhile. It now leaves the queue.

**Open: a crash.** A killed process still loses those chunks. The save is safe at the hub, and is unreadable only until the link returns.
The window is the backlog of cache writes, and the standby must lack the chunks too. It copies them from the primary's memory, and a pin counts as complete only with its chunks on disk. Both of these were only read in the code.

| Option | Verdict |
|---|---|
| The commit waits for the cache | Rejected. That was the cause of [hand-offs of 8 to 25 s](hand-off-waits-for-cache-writes.md). |
| The log keeps a committed record's draft until its chunks are cached, and a restart caches them | Not tried for lack of time. It changes the log's recovery and the accounting of disk space. |

**Test.** `TestSaveIsReadableInAnOutageAfterARestartWithPendingCacheWrites`, `TestCanceledBatchStopsWaitingForTheDisk`. `load/crash_drops_uncached_save` shows the open part, and passes with `--terminate`.
