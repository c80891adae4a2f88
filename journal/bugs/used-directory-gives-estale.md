# A moved directory gave `ESTALE` if a process was using it

**Found by.** An independent, model-run test of the core. It is the rest of [an earlier bug](moved-directory-gives-estale.md).

**How it showed.** Another office moved a directory that was a local working directory. Its new path gave `ESTALE` while an unrelated rename waited for the hub.

**Cause.** The kernel cannot drop an entry that is in use. It moves it instead, and gives up unless it gets the lock of all renames between directories at once.

**Fix.** The first lookup under the new parent waits for those renames, and for calls that wait for another office in the former parent.
A rename holds that lock while it looks up its names, so a waiting lookup counts too if `/proc` shows its thread in a rename.
The lookup then waits another 0.5 s, in which the kernel gets that reply and unlocks. Without that, the script failed in 3 of 16 runs.
A second node for the directory would need no lock, but the kernel would then no longer serialize the calls in it.

**Cost.** That lookup takes as long as the rename, even if nobody uses the directory: 4.4 s at the start of a cut, in an independent test. The error remains possible if another rename begins in the instant of its reply, or the former parent stays locked for over 8 s.

**Test.** `directories/used_directory_gives_estale_after_move`, `directories/rename_lookup_gives_moved_directory_estale`, `TestLookupOfAMovedDirectoryWaitsForARenameBetweenDirectories`.

**Open.** `hangs/moved_directory_lookup_waits_for_rename` requires an answer within 2 s at the start of a cut. Counting the rename's lookups ended its `ESTALE`, but the answer then took 2.2 to 2.3 s in three runs.
The kernel holds its lock until that rename fails, and a lookup that returns the directory's node earlier gets `ESTALE`.
