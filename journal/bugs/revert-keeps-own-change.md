# A revert kept a name that only the user had changed

**Found by.** A design review, and an independent test of the users' reports.

**How it showed.** A deleted file was listed as "changed by" the reverted user, who had created and deleted its name again within one commit. An encrypted file was kept because a colleague had changed its times or its archive bit.

**Cause.** Any version without a row of the user counted as somebody else's change.

**Fix.** A version counts only if another user has a listed row for it, or has written its contents. An earlier revert to one of the user's versions does not count.

**Test.** `revert_keeps_users_own_deletion`, `TestRevertLooksPastAnEarlierRevertAndAttributes`.
