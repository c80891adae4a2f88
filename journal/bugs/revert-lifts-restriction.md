# A revert lifted somebody else's restriction

**Found by.** Independent tests of the operator's tools and of access control, and a design review.

**How it showed.** A third user read a file that its owner had restricted under its new name, the files of a directory that an administrator had restricted, or a colleague's later files in a directory that was moved back out of a private one.

**Cause.** The earlier inode was used without its limits, and a directory's later changes were sought under one name.

**Fix.** Files get the limits that `restore` applies, except those that only the user has set. Others' changes of a directory are found by its ID. A directory with others' later saves keeps its place and permissions if the revert would admit more users.

**Test.** `revert_exposes_restricted_file`, `revert_ignores_later_restriction`, `revert_reopens_restricted_directory`, `revert_reopens_private_directory`, `revert_moves_later_files_out_of_private_directory`.
