# Alternating checkpoints make needless visible copies

**Found by.** An independent, model-run test of SQLite in WAL mode.

**How it showed.** Two connected processes in one office made six checkpoints in turn, and got five visible copies.

**Cause.** The [rule for checkpoints](checkpoint-makes-visible-copy.md) requires a read of the current version. A connection that has its pages in its cache or in the log makes none.

**Still open.** No fix has been tried. A wider rule [has hidden another office's version](transaction-on-older-log-hides-replaced-database.md) before.

**Test.** `overwrites/alternating_checkpoints_make_visible_copies` is expected to fail.
