# The 10 quiet seconds delayed a restriction, and left a renamed directory empty

**Found by.** An independent test of [that wait](../end-of-a-set-save.md).

**How it showed.** Another office read a shapefile 4 s after `chmod 600`, and saw a renamed directory without the shapefile that had been written into it.

**Cause.** Only a lock, a recall and `wait-committed` ended the wait.

**Fix.** A restriction of a committed member, and a move of a directory above the set, mark the document's saves as finished. The next step of a save removes the mark, so `cp -p`, which sets the mode before its close, still gets the 10 s.
A move within a document directory is a step of its save, and marks nothing.

**Rejected without a trial.** Committing the restriction ahead of the save needs a second version of each member, and a new base for the waiting one.

**Cost.** A program that restricts a closed, committed member and then pauses for 0.3 s splits its save, as in 0.6.0. Each move of a directory visits the recent saves of sets, at most 16,384.

**Test.** `waiting_set_delays_chmod`, `renamed_directory_lacks_set`, and the scenario `restriction_or_move_ends_set_save`.
