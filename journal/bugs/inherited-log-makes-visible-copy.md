# The checkpoint of an inherited log makes a needless visible copy

**Found by.** An independent, model-run test of SQLite in WAL mode.

**How it showed.** A read-only connection closed last and left the log. The next office's checkpoint made a visible copy. The data was correct.

**Cause.** The filer does not know the base of a log that was not empty at its open.

**Still open.** Deriving the base from the order of the last changes did not cover this case, and [hid a replaced database](transaction-on-older-log-hides-replaced-database.md). An exact rule has to store the base with each version of the log, which changes the format.

**Test.** `overwrites/inherited_log_makes_visible_copy` is expected to fail.
