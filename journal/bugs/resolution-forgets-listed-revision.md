# After a restart, a resolution accepted a side that had changed

**Found by.** A suspicion from an independent, model-run test of the operator's tools.

**How it showed.** A user listed a conflict, a side changed, and the filer restarted. `conflicts resolve` then replaced the side that the user had not seen.

**Cause.** The listed revisions are only in memory, and a conflict without one was not checked.

**Fix.** A conflict that is older than the process and has changed since it was made must be listed again. A script that resolves without listing passes `--revision`.

**Test.** `TestResolutionAfterARestartNeedsAnotherList`.
