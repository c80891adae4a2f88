# A mutex passed on without a file whose name looked temporary

**Found by.** A suspicion from an independent, model-run test of the core, confirmed in the simulated cluster.

**How it showed.** A user who had a document open saved `result1.tmp` beside it under a `flock`. The next holder, in another office, did not find that file.

**Cause.** The hand-off waited for no record of a temporary name.

**Fix.** It waits for those too, unless the file is open or may replace an open document that is missing.

**Cost.** The next holder waits up to 3 s for the publication of such a file.

**Test.** `TestMutexPassesWithAFileThatLooksTemporary`.
