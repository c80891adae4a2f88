# An outage blocks new names in a directory that was being filled (open)

**Found by.** The developer who [removed the other leases taken ahead](outage-locks-unopened-files.md).

**How it showed.** An office was cut off while it copied files into a directory that it had just made. Other offices could create nothing there until its term ended. No existing file of theirs is affected.

**Cause.** The maker of a directory holds its directory lease until it has created nothing for 3 s.

**Fix.** None keeps both P4 and local speed. The office creates a file without telling the hub, so the hub cannot know whether a name is open there. Letting other offices create such names provisionally would give an open file a second writer.
Returning the lease as soon as the `mkdir` has committed was built. At 250 ms a program then created 4 files a second instead of 104 (one run each). It was not kept, because no copy into the share would run at local speed any more,
which is a promise too: the 33,000 drawings of `directory_lease_release_too_large` would take over two hours at that distance.

A second design was built in aede44e, and reverted. The holder reported each new name in the background, and after 3.7 s of silence the hub revoked the absent names that it had not reported.
That kept the speed. But a file that a connected office created in the last two round trips before a cut lost its lock within the term: in seed 941005503 at 75ce0df, `O_EXCL` succeeded in two offices. A wrong answer is worse than this refusal.

**Test.** `outage_locks_new_directory` is expected to fail.
