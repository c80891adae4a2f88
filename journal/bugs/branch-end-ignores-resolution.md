# The end of a branch ignored that its copy had been resolved

**Found by.** An independent, model-run test of the fix for [a rejected geodatabase's new directories](rejected-geodatabase-leaves-directories.md), of which this was a regression.

**How it showed.** Bob kept Alice's copy of a `*.gdb` while she still had it open. When she closed it, her empty subdirectory was deleted from the document, or the copy came back with only that directory.

**Cause.** The filer moved the new directories to the copy without knowing whether that still existed.

**Fix.** It first asks the hub whether the copy has an unresolved conflict, and otherwise leaves the directories. So after `--keep original` they stay in the original, empty, if the editor closes later.
A resolution between that answer and the move is not noticed.

**Failed attempt.** The hub does not record which side a resolution has kept. A trial removed the directories unless a rejected member of the branch had the content ID of its head in the original.
It passed `discarded_copy_leaves_directory`, but deleted the directory of a kept copy in `branch_end_deletes_directory_of_kept_copy` and `edited_kept_copy_retains_directory`.
No comparison with the heads can pass the latter, in which Bob edits the kept copy before Alice closes it.

**Test.** `branch_end_deletes_directory_of_kept_copy`, `branch_end_recreates_resolved_copy`, `edited_kept_copy_retains_directory`. `discarded_copy_leaves_directory` is expected to fail.

An independent, model-run test found that `--keep both`, or a rename of the copy, leaves those directories too. That is a cost of this fix, and `kept_copy_leaves_directories_in_original` is expected to fail.
