# After `end-session`, opens of a shared model hung for 10 minutes

**Found by.** An independent review of the design.

**How it showed.** The write-opens of both offices got no answer.

**Cause.** The ended handle still counted as a participant's hold, so the set's commit and the recall waited for it.

**Fix.** One function says whether a hold is active, for the commit, the recall and the burst. A hold whose file is orphaned is not.

**Test.** `end_session_leaves_model_hanging`.
