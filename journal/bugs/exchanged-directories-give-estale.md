# Two exchanged directories gave `ESTALE`

**Found by.** `hangs/exchanged_directories_stall_lookups`, in a full test run, and then in 4 of 24 repetitions on a busy machine.

**How it showed.** Another office had moved one directory from `active` to `archive`, and one the other way. Of two simultaneous first lookups, one failed after 0.1 to 0.2 s.

**Cause.** From the times, and confirmed by the fix. Each lookup has the kernel's shared lock on its parent, and invalidates the [former entry](used-directory-gives-estale.md) in the other, which needs the exclusive lock.
Both gave up after 0.1 s, but their invalidations stayed queued. The kernel then could not take the former parent's lock without waiting, which it needs to move the entry.
Wrong guess: that the two replies met at the lock of all renames. That lasts microseconds, and the kernel repeats the lookup.

**Fix.** A lookup skips its invalidation if an earlier lookup of a moved directory holds its former parent. The earlier one waits for it, so no cycle remains.

**Test.** The same script, which then passed 48 of 48 times.
