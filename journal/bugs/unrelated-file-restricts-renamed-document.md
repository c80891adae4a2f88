# The move of an unrelated file restricted a renamed document

**Found by.** An independent, model-run test of the access fixes. No release had the bug.

**How it showed.** Alice renamed `minutes` to `minutes of January.txt`. Bob moved a new `minutes` into his private directory, and her file got mode 0600.

**Cause.** The hub took any extended name for a backup, and any later file under the old name for its document, whose directories then restricted it.

**Fix.** The rule was reverted, at the cost of [the exposure that it had ended](copies-stay-readable-after-move.md).

**Test.** `unrelated_file_restricts_renamed_document`.
