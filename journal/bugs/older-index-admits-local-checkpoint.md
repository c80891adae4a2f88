# A read transaction saw a checkpoint of its own office

**Found by.** A review of the [fix for a reader with an older log](reader-mixes-older-log-and-local-checkpoint.md).

**How it showed.** A process kept one connection while another office changed the database. A transaction on its second connection returned rows from before and after a checkpoint in its own office.

**Cause.** The connections of a process share one handle on the log's index. That version was superseded, so its locks did not hold back the checkpoint.

**Fix.** A connection with a superseded index fails its reads once its office has changed the database. A read-only handle that is opened beside such an index bypasses the kernel's cache.

**Cost.** It also fails after a checkpoint between its transactions. With `mmap_size` the failed read is a `SIGBUS`.

**Still open.** With `mmap_size`, the fix misses pages that another process has brought into the kernel's cache. It is not applied to SMB clients, whose processes the filer cannot tell apart; that case has not been run.

**Test.** `locks_and_sets/older_index_admits_local_checkpoint`, and `locks_and_sets/second_connection_reads_across_local_checkpoint` from an independent, model-run test; `locks_and_sets/older_index_admits_checkpoint_into_mapping` is expected to fail.
