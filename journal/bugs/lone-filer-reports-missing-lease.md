# A lone filer refused a leased file with `EACCES`

**Found by.** The fault test, in seed 3106 at 82677b32.

**How it showed.** A filer without its partner lost the link too. The reopen of a saved file failed with `EACCES` 5 s later, within the term.

**Cause.** Without a standby the hub confirms each write-open. The failure of that call was reported as a missing lease. The manual has `EACCES` for an office without a valid lease, and `EROFS` for a filer that reaches neither party.

**Fix.** If the lease is valid, the refusal asks the pair for its quorum, which can take 5 s more. It remains `EACCES` while the pair has not noticed the loss of the hub.

**Test.** `TestOpenOfALeasedFileReportsALossOfQuorumDuringItsWait`.
