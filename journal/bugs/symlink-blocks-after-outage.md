# A call blocked for two minutes on a working link

**Found by.** A suspicion from an independent, model-run test that checked clients' records against the promises. It showed only in a batch of 200 sequences.

**How it showed.** During a long outage a user edited `x.db`, moved it into a new `p.gdb`, and created and deleted `p.gdb/x.db`. After the link had returned, a symlink under that name waited for 103 s.

**Cause.** The move followed a write to `x.db-journal` and a `mkdir`, so it looked like the first step of a save, whose group is held back for 2 minutes. That needs the calls
within about a second of each other, which explains the dependence on load. The symlink waited for that group. By reading, the deleted name had stayed among the recorded members of its file set, which made the set look diverged.

**Fix.** None of its own. A bisection shows that 2a44a52 ends the wait. That commit forgets a member that was created and removed within one group. The batch blocks with 2f11672, and did not in one run after the fix.

**Test.** `TestNewNameInAGeodatabaseDoesNotWaitForASaveThatNobodyFinishes`.
