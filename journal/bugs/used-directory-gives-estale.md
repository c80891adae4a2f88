# A moved directory gave `ESTALE` if a process was using it

**Found by.** An independent, model-run test of the core. It is the rest of [an earlier bug](moved-directory-gives-estale.md).

**How it showed.** Another office moved a directory that was a local working directory. Its new path gave `ESTALE` while an unrelated rename waited for the hub.

**Cause.** The kernel cannot drop an entry that is in use. It moves it instead, and gives up unless it gets the lock of all renames between directories at once.

**Fix.** The first lookup under the new parent waits for those renames, and for calls that wait for another office in the former parent.
It then waits another 0.5 s, in which the kernel gets that reply and unlocks. Without that, the script failed in 3 of 16 runs.
A second node for the directory would need no lock, but the kernel would then no longer serialize the calls in it.

**Cost.** That lookup takes as long as the rename, even if nobody uses the directory: 4.4 s at the start of a cut, in an independent test. The error remains possible if another rename begins in the instant of its reply, or the former parent stays locked for over 8 s.

**Test.** `directories/used_directory_gives_estale_after_move`, `hangs/exchanged_directories_stall_lookups`, `TestLookupOfAMovedDirectoryWaitsForARenameBetweenDirectories`.

**Second case.** `hangs/moved_directory_lookup_waits_for_rename` and `directories/rename_lookup_gives_moved_directory_estale` got `ESTALE` at once, at the start of a cut. The unrelated rename holds the kernel's lock while it still looks up its names, and the filer does not count it yet.

**Failed attempt.** Also waiting for each blocked lookup whose thread is in a rename ended that `ESTALE`, with an answer after 2.3 s. But an independent, model-run test showed that two lookups of moved directories then waited for each other
for 8 s, also on a working link, and could still get `ESTALE`. It was reverted.

**Fix.** The lookup preempts that rename instead of waiting for it. The rename's blocked lookup returns `ESTALE`, the kernel unlocks and repeats the system call, and the rename
waits in its directory's GETATTR under no lock, as [a change](../directory-lock.md) does. That GETATTR also shows exactly when the lock is free. Nobody waits for the link or for another moved directory. Both scripts pass unchanged.

**Limits.** The preempted rename has used its one repetition, so it later waits under the lock. The error remains possible if the rename had used it before, or if its blocked lookup only revalidates a cached entry.
