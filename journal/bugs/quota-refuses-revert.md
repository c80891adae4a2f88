# A quota refused a revert's move of a directory

**Found by.** An independent test of the operator's tools.

**How it showed.** The revert failed after others had used the space that the move had freed.

**Cause.** It moved the directory with an ordinary rename.

**Fix.** Its rename is exempt, like its other changes.

**Test.** `quota_refuses_revert_of_move`.
