# A short pause splits the save of a file set

**Found by.** The audit, after a stall of 0.36 s.

**How it showed.** One save became two commits. The office lost its lease between them, and another office edited half of the save.

**Cause.** A saved member waited only 0.3 s for the next.

**Fix.** A set with one lease commits after 10 quiet seconds; see [the decision](../end-of-a-set-save.md), which also has the cost.

**Test.** `paused_save_commits_whole`, and the scenario `paused_save_of_set`. `long_pause_splits_save_of_set` is expected to fail.
