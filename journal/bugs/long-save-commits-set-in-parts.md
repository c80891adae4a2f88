# A long save of a file set, or one in several directories, committed in parts

**Found by.** The developer of [the fix for large geodatabases](large-set-commits-in-parts.md), as what that fix left.

**How it showed.** A link failed 33 s into a save, or during the commit of 200 files in four directories. Another office had some new and some old members.

**Cause.** The wait for further members always ended after 30 s. Directories were gathered only below 128 groups, because each waiting group searched for all the others.

**Fix.** The 30 s start again whenever the save reaches a further member, or is writing one that it has not saved for 5 s. A program that keeps saving the same members still commits every 30 s.
One group waits on behalf of a document directory, which is gathered up to 1,024 groups.

**Cost.** The first members reach the hub only when the save ends, or after an hour. A wait with 960 groups takes about a quarter of a core.

**Test.** `long_save_commits_set_in_parts`, `large_tree_commits_in_parts`, `TestLongSaveOfADocumentTreeIsOneCommit`, `TestSetWaitsForASlowMemberButNotForRepeatedSaves`.
