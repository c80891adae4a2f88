# A lease move waited for other transfers' cache writes

**Found by.** An independent load, whose lease moves had a p99 of 6.4 s, and then a load on throttled disks.

**How it showed.** On disks that were slower than the link, a file of 4 MB took 8 to 25 s to open in the next office.

**Cause.** Uploads and downloads of every priority waited in turn for the cache's disk.

**Fix.** [They leave their chunks in memory that is divided by priority](../slow-disk-hand-offs.md), and the cache pauses for saves.

**Test.** `TestHandOffDoesNotWaitForTheCacheWritesOfOtherTransfers`, `TestWritebackPausesOnlyForSavesAndInProportionToItsWait`.
