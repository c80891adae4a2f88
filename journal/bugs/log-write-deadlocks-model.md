# Two users of one office deadlocked on a shared log

**Found by.** An independent test of the clients.

**How it showed.** Alice had a hold, another office waited, and a colleague wrote the log before she did. All three stalled for 40 s.

**Cause.** The colleague's write yielded to the other office while the kernel held the log's lock for it, which Alice's write needed.

**Fix.** A change of a log does not yield while its office has a confirmed hold, since the lease cannot leave then anyway.

**Test.** `log_write_deadlocks_shared_model`.
