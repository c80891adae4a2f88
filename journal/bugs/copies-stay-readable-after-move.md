# Copies stayed readable when their document moved into a private directory (open for backups)

**Found by.** A review of the documented limits.

**How it showed.** After `mv pay.txt private/`, everybody could still read its conflict copy and `pay.txt.bak`.

**Cause.** Only a change of the document's own permissions reached its copies.

**Failed attempts.** In 8f977942 the hub gave each copy and backup the limits of its document's directories, at each move and at each later restriction of a directory. It was reverted:

- It changed the modes of [unrelated files](unrelated-file-restricts-renamed-document.md), and of [the copies of public documents](slow-save-restricts-copies.md).
- It missed copies whose own directory was opened after the move, and renamed backups. An independent, model-run test found those.
- Seed 142 of its 200 random lineages left a copy readable. The cause is unknown; giving the saves' backups temporary names did not change the result.

No rule at the time of the move can be exact. `mv plan.txt private/old` is both a user's move and the first step of a save, and only later calls can differ.

Applying the document's mode and ACL to its existing backups failed 8 seeds of `TestRandomNameOperationsWithRestrictions`: `chmod` of one file changed another, unlike on a local disk.

**Fix.** For conflict copies only. At each open or rename of an unresolved copy by anybody but its author, the filer asks the hub for the present directories of the original.
No mode changes, so the limit ends when the original returns. It costs one round trip to the hub for each such request.
During an outage the filer uses the last answer in its memory, and without one only the copy's own permissions.

A backup is the user's own file, and the hub cannot tell it from [a renamed document](unrelated-file-restricts-renamed-document.md). This check has not been tried on backups.

**Test.** `copy_follows_original_directories`, `geodatabase_copy_ignores_restriction`. For their backups, `copies_stay_readable_after_move`, `opened_directory_exposes_copies_of_moved_file` and `existing_backup_ignores_restriction` are expected failures.
So is `deleted_original_exposes_copy`: a copy has only its own permissions once its original is deleted.
