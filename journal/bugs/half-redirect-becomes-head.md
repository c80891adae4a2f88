# A failover made half of a shell redirection the head

**Found by.** An independent, model-run test of the mount. A model-run code review saw that salvage had the same fault.

**How it showed.** After `{ seq 1 1000; cat; } > report.csv` and a failover, every office had the first 1,000 lines as the head.

**Cause.** The exit of a child closes a duplicate of the descriptor, which makes a flush record. A failover published each such record unless it was empty, and
salvage published all.

**Fix.** When its writer continues, the flush record is stored again as a recovery copy, so neither a failover nor salvage needs to look at markers. So is the
flush of an inherited descriptor that replaces a document, if no release follows within a second. Appends stay versions. Cost: a program that saves by closing
a duplicate, and is writing again at the failover, finds that save in a visible copy.

**The opener's own close.** That cost broke the promise that no failover undoes a close (`failover_withdraws_close_of_duplicate`). The mount knows which process closes, so two narrower rules were built:

| A close stays a version although writes follow | Result |
|---|---|
| If the opener has made it | A shell closes a duplicate itself for `{ echo first; echo message >&2; echo second; } > report.csv`. The head became `first` (`half_builtin_redirect_becomes_head`). |
| **If the opener has made it, no child has saved through the handle, and the save has neither emptied nor created the file** | Chosen. Both scripts pass. |

A program that fills an empty file and closes a duplicate makes the same calls as that shell, so its state still becomes a copy. A program that closes one in the middle of a change in place now gets that state as the head, as after an `fsync`.

**Test.** `half_redirect_becomes_head`, `TestFailoverMakesACopyOfAFlushWhoseSaveContinued`, `TestFailoverPublishesAFlushedAppend`.
`TestRestartPublishesTheLastAcknowledgedStateAndKeepsTheLock` no longer writes after its flush.
