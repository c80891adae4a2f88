# A small save waited behind a colleague's backlog

**Found by.** An independent test of the system's limits.

**How it showed.** A save of 50 kB committed after 26 to 30 s behind 600 files of 1 MB.

**Cause.** Groups started in the order of arrival. Only the uploads of the started ones were ordered by size.

**Fix.** Groups wait by [size class](../commit-budget.md#size-classes), and never for a larger class. Each class keeps one group in flight, so large saves do not starve.

**Cost.** Saves of up to 64 KiB are one class, and keep their order of arrival.

**Test.** `load/small_save_waits_behind_backlog`, `TestSmallSaveStartsAheadOfLargerOnes`, `TestLargeSaveKeepsAShareBesideSmallOnes`.
