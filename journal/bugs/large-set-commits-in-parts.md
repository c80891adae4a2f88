# The save of a large geodatabase reached other offices in parts (partly open)

**Found by.** An independent, model-run test of the documented limits.

**How it showed.** A link failed during the commit of 300 members, and another office had some new and some old ones, labeled as current.

**Cause.** A group held 128 changes.

**Fix.** A document directory's group holds 1,024, which keeps its manifests within about 2 MiB. From 128 on its records are merged into one open group, because every waiting group looks for the others. The script still failed after that: a call that waits for the hub made a pause of over 0.3 s, which ended the save. The allowed pause now grows with the save, up to 3 s, which delays such a commit by as much unless another office waits. A save of more members still commits in parts.

**Test.** `large_set_commits_in_parts`, `TestSaveOfALargeGeodatabaseIsOneCommit`. `oversized_save_commits_in_parts` shows the open part, and is expected to fail.
