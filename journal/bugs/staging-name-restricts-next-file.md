# A staging name passed a restriction to other documents

**Found by.** An independent, model-run test of the access fixes. No release had the bug.

**How it showed.** Alice renamed a private `export.pdf` over `pay.pdf`. Each public document that she later replaced through that name became private.

**Cause.** Nearly every rename over a file counted as the start of a save, so the source name kept the permissions for its next file.

**Fix.** The rule was reverted, at the cost of [the exposure that it had ended](slow-save-over-unrelated-name-drops-acl.md).

**Test.** `staging_name_restricts_next_file`.
