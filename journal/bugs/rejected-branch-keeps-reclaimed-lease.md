# A rejected branch keeps a lease that it has taken again (open)

**Found by.** The set-up of `branch_end_deletes_directory_of_kept_copy`, in 6 of 121 runs on a loaded machine.

**How it showed.** `conflicts resolve` changed nothing and reported the file as in use by the editor whose save had become the copy. Nothing was lost.

**Cause.** A trace of the lease table shows that her office took the set and the member again 0.1 s after its link returned, although another office had saved meanwhile. The commit was then rejected.
The office gave up the set on request, but her open branch refused the member's recall. By inference, it asked before the change feed had brought the other save.

**Fix.** Not attempted. The office could release a member's lease once a commit of its branch is rejected.
