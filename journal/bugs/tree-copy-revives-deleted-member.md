# The copy of a geodatabase had a file that its office had deleted

**Found by.** An independent, model-run test of the fix for [subdirectories](set-subdirectory-is-mixed.md).

**How it showed.** A cut-off office deleted a file in one directory of a geodatabase, and saved in another. The conflict copy had the deleted file. No release had the bug.

**Cause.** The groups of different directories commit concurrently. A rejected deletion starts no copy, and the save's request, which was already on its way, still named the file as a member.

**Fix.** The shard records such a deletion, and the copy omits the file. Sending the groups one by one would not suffice, because an unanswered request can arrive late.

**Test.** `internal/hub/shard/testdata/documents/rejected_deletion` and `TestCopyOfATreeOmitsADeletionThatWasRejectedBeforeIt`.
