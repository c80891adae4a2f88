# An older log overwrote a replaced database without a visible copy

**Found by.** An independent, model-run test of SQLite in WAL mode.

**How it showed.** A program left a log, and another office replaced the database. After one more transaction on that log, or a `touch`, its checkpoint made no visible copy. The last release did not have this bug.

**Cause.** The [rule for checkpoints](checkpoint-makes-visible-copy.md) took the database's head for the base of any log that had changed after it. An append keeps the older frames.

**Fix.** The comparison is removed. A log has a known base only while its office has kept it open since it was empty.

**Cost.** An [inherited log](inherited-log-makes-visible-copy.md) needs a stored base.

**Test.** `overwrites/transaction_on_older_log_hides_replaced_database`.
