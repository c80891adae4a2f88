# A quota discarded a new log

**Found by.** An independent test of [the handling of refusals](../refusals.md).

**How it showed.** A log that its program had created with `O_APPEND` vanished at a quota, and was only a listed copy.

**Cause.** Only writes to a saved file counted as appends.

**Fix.** So do writes with `O_APPEND` to a file that replaces no bytes. The cost is that the first part of such a file stays, as on one server.

**Test.** `quota_discards_new_log`.
