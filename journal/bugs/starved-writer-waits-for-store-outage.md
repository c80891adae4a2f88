# A writer without a standby waited for a whole outage of the object store

**Found by.** [Concurrent writers](../checker-review.md#attempts-on-the-real-programs) of 30 MB. One went on after 13 s, and a random and a backward writer waited for all 30 s.

**Cause.** A writer stops waiting after two failed uploads of its own file. The failing packs of other files filled the upload window, so its own were attempted late.
I first suspected the order of the writes. In a test with twelve writers, sequential ones waited too.

**Fix.** The uploader counts failed rounds of packs for all files. With failures after 6 s, the slowest of those writers goes on after 12 s instead of 18.

**Test.** `TestNoWriterWithoutAStandbyWaitsForAWholeOutageOfTheStore`.
