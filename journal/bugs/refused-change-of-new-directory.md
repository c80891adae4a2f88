# A refused change of a new directory took effect

**Found by.** An independent test of the system's limits.

**How it showed.** In an outage the standby paused. A rename, an `rmdir` and a `chmod` of a directory from that outage failed with `EROFS`, and all reached the other offices.

**Cause.** The first two rewrote the log before they waited for the second party, and returned its error as a refusal. The `chmod` was withdrawn, but it had also amended the `mkdir`.

**Fix.** A withdrawal restores the amended records, which cannot commit meanwhile. The removal of a directory with records is logged, and so is withdrawn too. A move, the removal
of an unused directory, and a restriction that has canceled a pending widening cannot be withdrawn. They return `ETIMEDOUT`, which means that the outcome is unknown.

**Cost.** None that was measured.

**Test.** `refused_change_of_new_directory_is_applied`, and the scenario `refused_change_of_unsent_directory`.
