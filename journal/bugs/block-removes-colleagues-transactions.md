# A block removed colleagues' transactions

**Found by.** An independent test of [the handling of refusals](../refusals.md).

**How it showed.** A blocked user's `COMMIT` or close returned a shared write-ahead log to its last `fsync`. Other connections reported a malformed database.

**Cause.** The block abandoned the handle of the log, whose unsaved writes were committed transactions.

**Fix.** A block abandons no handle of a transaction. The cost is that half a transaction stays in the files until the next connection recovers them, as after a killed process.

**Test.** `block_removes_colleagues_transactions`.
