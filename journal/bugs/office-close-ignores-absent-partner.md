# `office close` gave up a save that only an absent partner had

**Found by.** An independent, model-run test of the operator's tools.

**How it showed.** A primary died with an uncommitted file, and the standby took over with an empty disk. `drain` failed and named the absent filer, but `office close` succeeded without `--force` and advised erasing the disks.

**Cause.** The filer's report to the hub did not say that it may lack saves.

**Fix.** The report has that field, and `office close` refuses such an office. Cost: closing it needs the partner, or `--force`.

**Test.** `office_close_ignores_absent_partner`.
