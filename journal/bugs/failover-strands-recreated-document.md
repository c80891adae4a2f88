# After a failover, a script's removal was neither undone nor published

**Found by.** An independent, model-run test of [the fix that keeps such a removal](failed-write-undoes-finished-removal.md).

**How it showed.** The primary died during `rm plan.txt; generate > plan.txt`. For two minutes the file was missing in its office, and unlabeled elsewhere.

**Cause.** The recovered edit session still deferred the removal for a replacement.

**Fix.** The removal commits once the unrelated new file has lost its handle.

**Test.** `failover_strands_recreated_document`.
