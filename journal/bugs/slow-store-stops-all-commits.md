# An object store that answered in 3 s stopped all commits

**Found by.** An independent test of limits.

**How it showed.** With two saves a second in one shard, 163 of 164 saves stayed uncommitted, and other offices' write-opens of closed files got `EROFS`. A directory's move took 39 s, and failed at 6 s a request.

**Cause.** A commit waited 5 s for the archive, which needed the PUT in progress and the next one. The timeout marked the archive as failing, which refused the shard's other commits.
The repetition waited for the shard's present state, and timed out again. Once a minute a LIST and a GET also ran between two PUTs. A move archived its two parts one after the other before it checked its deadline.

**Fix.**

- The archive fails only after an error, or 20 s without a completed request. A commit waits until its call's deadline.
- An awaited increment overlaps the running ones, which the format already allowed. It starts a quarter of the last PUT's duration after the previous one, and no sooner than 250 ms.
  So a commit waits for 1 to 1.25 PUTs instead of 1 to 2. A store that answers within 250 ms gets no further request.
- The periodic listing runs beside the increments.
- A repetition joins the wait of the earlier attempt. That matters only above 12 s a request, where one attempt of 15 s is too short.
- The parts of a move are archived concurrently, so one PUT precedes the check of its deadline.

Storing the sequence with each outcome, as the finder proposed, would have changed a record for the sake of the repetition alone, and left a commit at two PUTs and a move at six.

With a filer on simulated time and busy shards, a move takes 8 s at 3 s a request, and 22 s at 6 s.

**Cost.** A silent store is noticed after 20 s instead of 5 s. On a slow store a shard has up to eight PUTs in progress, which repeat each other's keys.
While a shard [must write a whole snapshot](../large-namespace.md), its commits wait for that and are no longer refused.
A move still needs one PUT within its longest deadline of 15 s.

**Tests.** `load/slow_store_stops_all_commits`, `TestCommitsFinishAtThePaceOfASlowStore` (3, 6 and 17 s), `TestDirectoryMoveFinishesAtThePaceOfASlowStore`, `TestSilentStoreFailsAfterTwentySeconds`, `TestHandOffAndDirectoryMoveFinishOnASlowStore`.
