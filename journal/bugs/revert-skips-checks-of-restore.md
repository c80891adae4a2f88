# A revert restored lost contents, and changed an excluded share

**Found by.** An independent test of the operator's tools, and a design review.

**How it showed.** A version whose pack was lost counted as restored, and its save was set aside. In an excluded office, the revert replaced the files at the top of the share.

**Cause.** It built its replacements by itself, without a lookup or a check of the contents.

**Fix.** It looks each name up, and uses `restore.PlanReplacement`. The hub therefore reads all restored contents from the object store, as for a restore.

**Test.** `revert_of_lost_version_hangs`, `revert_writes_in_excluded_office`, `excluded_office_reverts_share`.
