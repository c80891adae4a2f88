# A revert deleted a colleague's file that the user had renamed

**Found by.** An independent test of the operator's tools, and a design review.

**How it showed.** The revert removed or overwrote the new name although it could not restore the former one, and exited with 0. The user had saved the file by rename, renamed it over another, moved it in two steps of one commit, or renamed a document whose name starts with `~$`.

**Cause.** The guard compared one file ID, and covered only removals.

**Fix.** A name changes only after every document that it holds has its former name back; see [the decision](../revert-plan.md). A file from outside the path whose first name the log does not show is kept and listed. `activity` still shows the intermediate name of such a move.

**Test.** `revert_deletes_renamed_file`, `revert_drops_file_renamed_over_another`, `revert_of_path_deletes_moved_file`, `revert_deletes_document_with_owner_name`, `TestRevertFollowsDocumentsThroughRenames`.
