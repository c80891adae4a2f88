# A repeated or replayed `mkdir` filled an unrelated directory

**Found by.** An independent test of the core.

**How it showed.** An office's new `drafts` vanished, and its saves appeared in `issued`, which another office had made as `drafts` and renamed. A mode of 0700 also locked out that directory's owner.

**Cause.** Both derive one ID. The filer renewed it only before the first attempt of the commit, and never in a replay or a salvage. The hub accepted a `mkdir` of a passed generation as a repetition.

**Fix.** From mutation revision 5 on the hub refuses it with `EXISTS`, unless it has taken that very `mkdir` with that ID. The filer then renews the ID. A replay or salvage tries one generation after another, which also finds the ID that the other filer has given the directory, rewrites its records and starts again.

A check in the filer before each attempt was rejected: it cannot tell an earlier attempt that was merged from one that never arrived.

**Cost.** The hub keeps one record for each `mkdir` that is merged. A replay takes a round trip for each passed generation, and repeats its earlier requests once for each renewed directory. A salvage that lacks the `mkdir` itself, because the other filer has it, still sends its saves to the former ID.

**Test.** `directories/unanswered_mkdir_fills_unrelated_directory`, `directories/replay_fills_unrelated_directory`, `TestReplayedDirectoryStaysApartFromAMovedOne`, the hub's scenario `directories/passed_generation`.
