# An expired office's unarchived commit blocked other files, and then a whole shard

**Found by.** An independent test of the [withheld commits](../archived-commits.md#a-commit-is-withheld-until-it-is-archived), which had introduced it.

**How it showed.** The object store was down, and the author of a withheld commit was cut off until its lease session expired. An unchanged file in that directory got `EROFS`.
The refused office had a lease on it that it did not know of. After that office's failover, a write-open in another directory hung until the store returned.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| After the expiry, the commit preceded every lease in its directory. | It precedes those of its file sets, by the hub's stems, and the directory lease. A commit in a document directory or of a shared set still precedes all names in its directories. |
| The hub waited for the archive after it had applied the grant. | It waits, and refuses, before it proposes the grant. A change that arrives in between only raises the position in a name's grant. |
| A new lease session had the highest position of its leases, and the office uses none before that. | It has the position of the feed. Each listed lease has its own. |
| An office waited without a deadline for the position of a lease that it had. An optional grant could cause that too. | After 2 s it repeats the request, which the hub refuses once the archive counts as failing. |

Ordering only the leases that the author had was not built: a directory lease would again cover unchanged files.
A timeout in the office alone was not built either, because an office cannot tell a withheld commit from a feed that is merely late.

**Cost.** A grant that must wait for the archive takes its round of Raft after that wait, and no longer during it. A lease move is unaffected, since its release has already waited.

**Limits.** While the store is down, the other files with the stem of a withheld change stay refused, and so does what needs the lease of its whole directory.
A directory lease, whose exclusions are known only after the grant, can still be refused after it. The office then has it without knowing, as after a lost response.

**Tests.** `hangs/expired_author_blocks_shard`, `TestExpiredLeaseIsGrantedOnlyAfterTheArchiveOfItsCommit`, `TestExpiredCommitInADocumentDirectoryPrecedesTheLeasesOfAllMembers` and `TestLeaseBehindAWithheldCommitIsRefusedAndBlocksNoOther`.
The second required the refusal of an unrelated name, which stood for the lease of a file set. It now uses a name with the commit's stem, and requires the grant of the unrelated one.
