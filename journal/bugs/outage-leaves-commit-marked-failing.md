# After an outage, files that were uploading refused write-opens

**Found by.** An independent, model-run test of the fixes of the hub.

**How it showed.** An office was cut off for 10 s during uploads. While its backlog drained, write-opens elsewhere failed instead of waiting. No release had the bug.

**Cause.** A transfer fails before its shard counts as disconnected. That one failure marked the commit as failing 30 s later, while its next attempt waited for other uploads.

**Fix.** A commit counts as failing only if its failures span 30 s. The end of an outage clears them. Cost: a refusal comes up to one attempt later.

**Test.** `TestHandOffWaitsForAQueuedUploadThatHasFailedOnce`. `outage_leaves_commit_marked_failing` shows it only in some runs.
