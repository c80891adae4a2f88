# A filer exited for lack of space beside a large cache

**Found by.** An independent, model-run test of the pair, as a suspicion from reading the code.

**How it showed.** The cache had filled the disk up to the reserve. During an outage, extended attributes used the reserve up, and the primary exited.

**Cause.** Only writes of file contents shrank the cache.

**Fix.** Each filer checks the free space once a second, and evicts cache until the reserve is free. Metadata that fills a disk without evictable cache still
ends the process.

**Test.** `metadata_fills_disk_beside_cache`.
