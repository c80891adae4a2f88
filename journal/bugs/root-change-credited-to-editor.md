# Root's change was logged as that of a user who had the file open

**Found by.** An independent test of the operator's tools, and a design review.

**How it showed.** `activity` named the user for root's `chmod`, and that user's revert lifted the restriction.

**Cause.** Every change of attributes by root was credited to the user of the edit session, because Samba makes some as root.

**Fix.** That applies only to Samba's calls.

**Test.** `root_change_is_credited_to_editor`, `revert_undoes_restriction_by_root`.
