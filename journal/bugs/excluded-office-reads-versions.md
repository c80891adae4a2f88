# An excluded office read a share through its versions

**Found by.** An independent test of access guards.

**How it showed.** `restore` of a former path copied present files, the name `[TAG] NAME` opened a listed copy in any directory, and the history of what had been moved in or out was readable.

**Cause.** A version's limits had the modes of its directories, but not their shares.

**Fix.** The office adds the exclusion to the limits, for root too. See [the decision](../excluded-offices.md), also for the cost.

**Test.** `restore_reads_excluded_share`, `listed_copy_opens_outside_excluded_share`, `history_leaves_excluded_share`, `exclusion_limits_versions_for_root`.
