# A failover reverted a redirection whose script had succeeded

**Found by.** An independent, model-run test of [the fix for loops](loop-redirect-becomes-head.md), which had caused it.

**How it showed.** The primary died between a child's exit and the shell's own close. The shell ignored that close's error and exited with 0. The new contents were a visible copy, and the file had its old ones.

**Cause.** Each child's close counted as unfinished while the shell had the file open, also the only one of `program > file`.

**Fix.** The first child's close of a handle ends the save, unless the writer continues or no release follows within a second. Only later ones are unfinished from the start.
The filer cannot tell a child's last close from an earlier one, so two short intervals remain: after the first of several children a failover makes its output the head, and after the last it makes the complete output a visible copy.

**Test.** `failover_reverts_successful_redirect`, `TestFirstChildsCloseSurvivesAFailover`. `failover_commits_first_childs_output` is expected to fail.
