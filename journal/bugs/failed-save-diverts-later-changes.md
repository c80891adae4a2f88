# A failed save turned other changes of its set into copies

**Found by.** An independent test of the fix in bbafa3db. No release has the bug.

**How it showed.** After an SMB client had disconnected while writing one member, these acknowledged changes never took effect: a colleague's whole save, a `chmod`, the deletion of the set,
the user's earlier whole save, and the user's repetition after `wait-committed`.

**Cause.** The failure sent the whole set to a branch, with every user's uncommitted and later changes. The filer also cannot tell half a save from a whole one that precedes a failed write.

**Fix.** The wait for a repetition and the diversion are removed. Narrowing them was rejected without a trial: a branch takes the whole set, and a whole save just before a failed write would still become a copy.

**Cost.** A failed save [leaves a mixed set](failed-save-leaves-mixed-set.md), as in 0.6.0.

**Test.** `failed_save_diverts_colleagues_save`, `failed_save_discards_chmod`, `failed_save_discards_deletion`, `failed_write_undoes_whole_save`, `repeated_save_stays_on_branch`.
