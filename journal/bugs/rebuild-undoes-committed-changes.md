# A rebuild undoes committed changes (open during an outage of the object store)

**Found by.** An independent, model-run test of the documented limits.

**How it showed.** The hub was lost just after an office's save, rename and deletion, and that office missed the wait. A write-open elsewhere loaded the old version, and the rename and the deletion stayed undone.

**Cause.** The hub answered a commit up to 2 s before it archived it, to keep a PUT off the hand-off (`../hub-archive.md`).

**Fix.** The hub archives a commit before it answers. Concurrent commits of a shard share one increment. A simulated hand-off with 40 ms per PUT went from 303 to 343 ms.
An uncontested group that is resent late now takes effect whole.

**Still open, with proof.** While the object store fails, the hub answers at once. If every hub disk is then lost, and no other office has seen the change, only the absent office has it.
The rebuilt hub gets the same inputs as in a run without the change, in which it must serve the old state after the regrant wait. The change is repeated when the office returns.

Withholding the answer would not alter what any other office sees in that run. The change would merely count as uncommitted, and `drain` would fail. In every outage of the store, however, each deleted lock file or
renamed document would stay with its office, which releases a lease only after the answer. Saves of contents cannot commit during such an outage anyway.

**Test.** `rebuild_undoes_committed_changes`, `TestRestoredHubHasTheLastCommitsOfAnAbsentOffice`. `rebuild_undoes_commit_of_store_outage` shows the rest, and is expected to fail.
