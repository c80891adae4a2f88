# A revert left a file set in a state that it never had

**Found by.** An independent test of the operator's tools, and a design review.

**How it showed.** Members came from different saves if a colleague had saved between two of the user's saves or was still uploading, if the path was one member, or if a member in another directory was open.

**Cause.** Each name had its own time, the path selected members singly, and each directory had its own commit.

**Fix.** A set has one time: that of the last change that the revert does not undo. The path is widened to whole sets, their leases are recalled first, and all members change in one call.

**Test.** `revert_mixes_file_set`, `revert_ignores_uploading_save_of_set`, `revert_of_member_mixes_file_set`, `revert_of_member_mixes_set`, `revert_splits_set_with_open_member`, `revert_of_open_model_mixes_set`.
