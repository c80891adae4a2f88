# The save of a large geodatabase reached other offices in parts (partly open)

**Found by.** An independent, model-run test of the documented limits.

**How it showed.** A link failed during the commit of 300 members, and another office had some new and some old ones, labeled as current.

**Cause.** A group held 128 changes.

**Fix.** A document directory's group holds 1,024, which keeps its manifests within about 2 MiB. From 128 on its records are merged into one open group, because every waiting group looks for the others. The script still failed after that: a call that waits for the hub made a pause of over 0.3 s, which ended the save. The allowed pause now grows with the save, up to 3 s, which delays such a commit by as much unless another office waits. A save of more members still commits in parts.

**Failed attempt.** With a bound of 16,384 changes the script passed, but one request must reach the hub within 15 s. On simulated time, a save of 5,000 files made a request of 2 MB,
which a link of 1 Mbit/s repeated 12 times in 3 minutes and never committed. The test of 8,000 files took ten times as long to run as with the present bound. A larger save needs a commit that the hub
stages over several requests, which has not been built. Neither has a label that marks a set between its parts.

**A pause between members, with proof.** Take a user who saves and closes one member and is done, and a program that does the same and saves another member after a pause. Until that pause ends,
the filer gets the same calls from both. It must commit the first user's save after some time, so a longer pause splits the second. To refuse or mark the second member would do the same to any two separate edits of a set.

**Test.** `large_set_commits_in_parts`, `TestSaveOfALargeGeodatabaseIsOneCommit`. `oversized_save_commits_in_parts` and `paused_save_commits_in_parts` show the open parts, and are expected to fail.
