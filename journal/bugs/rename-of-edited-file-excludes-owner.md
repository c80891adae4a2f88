# The rename of an edited file excluded its owner

**Found by.** An independent, model-run test of the access fixes. No release had the bug.

**How it showed.** Alice changed one byte of Bob's file, and renamed it to the name of a private file that she had deleted. Bob lost access, and she became the owner.

**Cause.** Any file that the user had written last counted as the new version of the deleted document.

**Fix.** The rule was reverted, at the cost of [the exposure that it had ended](slow-save-over-unrelated-name-drops-acl.md).

**Test.** `rename_of_edited_file_excludes_owner`.
