# A lost branch kept leases that only other offices could use

**Found by.** The set-up of `branch_end_deletes_directory_of_kept_copy`, in 6 of 121 runs on a loaded machine, and one run of the [audit](../audit.md#still-reported).

**How it showed.** `conflicts resolve` reported the file as in use by the editor whose save had become the copy. In the audit, the holder's rename onto its backup was refused after 10 s. Nothing was lost.

**Cause.** The commit of a branch asks for its revoked names, so that an idle holder does not contest it. If that overtakes the change feed, the office gets a name that another office has saved.
The commit is rejected, and the open branch refused every recall until its close. Likewise the commit takes the lease on the backup. Its recall waited for that commit,
and was refused if the editor's handle stayed on the backup for a second. A test shows that refusal. That it was the audit's is inferred.

**Fix.** One rule for both: a name that only a lost branch uses is released at once, without waiting for its edit session or its commits. A document is lost once its name has a head from which the branch does not descend.
A backup is lost with its document, or with that document's lease. To the hub this is a revocation: the backup's version becomes a listed copy.

Releasing the lease at the rejection, as first proposed, would leave the round trip before it, and the backup. Owner files still wait, because a dropped removal would show the document as locked.
So does a backup that a program has opened by its own name.

**Tests.** `TestRejectedBranchDoesNotKeepALeaseThatItsCommitHasTaken` and `TestRecallOfABackupDoesNotWaitForABranch`.
