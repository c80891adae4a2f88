# A commit after an unblock lost later transactions

**Found by.** An independent test of [the handling of refusals](../refusals.md).

**How it showed.** A block refused one `COMMIT` in WAL mode. That user's next one failed the shared log, and a colleague's later commits went to a copy.

**Cause.** The handle remembered the refused write, and the next frame had another offset.

**Fix.** A block fails only the refused call of a transaction, as a quota does. It has no cost for other calls.

**Test.** `unblocked_commit_loses_later_transactions`.
