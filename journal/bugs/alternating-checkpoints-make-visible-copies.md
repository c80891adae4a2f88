# Alternating checkpoints make needless visible copies

**Found by.** An independent, model-run test of SQLite in WAL mode.

**How it showed.** Two connected processes in one office made six checkpoints in turn, and got five visible copies.

**Cause.** The [rule for checkpoints](checkpoint-makes-visible-copy.md) requires a read of the current version. A connection that has its pages in its cache or in the log makes none.

**Fix.** That read is not required if a client of the same log has saved the current version. Any other save of the database still ends the log's known base.

**Cost.** The listed copies remain.

**Test.** `overwrites/alternating_checkpoints_make_visible_copies`.
