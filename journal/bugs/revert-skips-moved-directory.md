# A revert moved a directory back with its files still encrypted

**Found by.** An independent test of the operator's tools, and a design review.

**How it showed.** "1 restored, 0 kept, 0 failed" after the user had overwritten the files and renamed their directory.

**Cause.** Rows were selected by their present paths.

**Fix.** The selection follows each directory that has been beneath the path by its ID. That costs one more scan of the log.

**Test.** `revert_skips_files_of_moved_directory`, `revert_skips_files_of_renamed_directory`, `revert_of_renamed_directory_keeps_saves`, `TestRevertFollowsDirectoriesOutOfItsPath`.
