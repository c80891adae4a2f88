# The versions of a counter delayed a lock file for minutes

**Found by.** A model-run load test of locks.

**How it showed.** Processes saved one small file in turn. Thousands of versions were queued, and another office waited minutes for a lock file of the same user.

**Cause.** The history gets each client's save, and a lock file's next holder waits for them. The versions of one file were uploaded one after another, and each asked the hub for the history. A group of 128 took 7 s or more at a round trip of 30 ms.

**Fix.** The versions of up to 64 KiB in a group are uploaded concurrently, and a group asks for each history once. Dropping versions would have hidden outdated saves.
600 versions now delay the lock by 1.3 s at a round trip of 100 ms.

**Cost.** Those versions are not sent as differences from each other. Larger ones still take a round trip each. The wait covers only the saves before the lock's release, so it ends.

**Test.** `hangs/counter_versions_delay_lock_file`.
