# An outage blocked new names in a directory that was being filled

**Found by.** The developer who [removed the other leases taken ahead](outage-locks-unopened-files.md).

**How it showed.** An office was cut off while it copied files into a directory that it had just made. Other offices could create nothing there until its term ended.

**Cause.** The maker of a directory holds its directory lease, and created files without telling the hub. So any name might have been open there.

**Fix.** The holder now reports each new name in the background, which makes it an ordinary lease. Once the holder has been silent for 3.7 s, the hub revokes an absent, unreported name that another office asks for.
The holder takes no new name from the lease later than 3 s after a renewal: it asks the hub, or creates a provisional name. A renewal tells it of revocations before it can resume.

So an unreported name was created during the outage, or in the last round trips before it. Without a directory lease, a cut that much earlier has the same result: both files are kept, one as a visible copy.

Two other designs were rejected:

- Returning the lease as soon as the `mkdir` has committed was built. At 250 ms a program then created 4 files a second instead of 104 (one run each).
- If the other offices created such names provisionally, their files would stay uncommitted for a term, and `O_EXCL` would succeed in two connected offices.

**Cost.** Control version 5, and one request per round trip for each directory that is being filled. A creation there waits while renewals are over 3 s old. The lease of an earlier release's filer is not revoked.

**Test.** `outage_locks_new_directory`, `TestUnreachableOfficeKeepsOnlyTheReportedNamesOfItsNewDirectory`, `TestCollisionOnAnUnreportedNameKeepsBothFiles`, `TestDirectoryLeaseCoversNoNewNameWhileTheHubMayRevokeIt`.
