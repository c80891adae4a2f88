# The restore of a backup omitted the new subdirectories of a rejected geodatabase's original (partly open)

**Found by.** A test on simulated time, during the fix for [the split copy](backup-restore-splits-rejected-document.md).

**How it showed.** Alice kept a rejected `*.gdb` open through the restore of an earlier backup. The original got Bob's newer files, but his new subdirectories were empty.

**Cause.** `findEditedSets` omitted the directories that another office had made since the branch began.

**Fix.** It includes them, so Alice's office resends their files from its cache. Two cases stay open.

- The fix fails if that cache lacks a file. The hub answers `UPLOAD_AGAIN` and the office drops that set, after other shards have taken theirs. Bob's office resends nothing, because it edits nothing.
- Both offices resend the new directories. Alice's copy sometimes gets them, empty; that also showed without the fix. By reading, one that her office resends first counts as its own.
  If she then makes a subdirectory, her copy gets Bob's files in them too (2 of 5 runs). That is a cost of the fix, which was kept because the original lacked those files in every run. No repair was tried.

**Test.** `backup_restore_omits_foreign_subdirectory`. `backup_restore_omits_uncached_member` and `backup_restore_adds_foreign_subdirectory_to_copy` are expected to fail.
