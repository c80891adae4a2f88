# Copies stayed readable when their document moved into a private directory (open)

**Found by.** A review of the documented limits.

**How it showed.** After `mv pay.txt private/`, everybody could still read its conflict copy and `pay.txt.bak`.

**Cause.** Only a change of the document's own permissions reached its copies.

**Failed attempts.** In 8f977942 the hub gave each copy and backup the limits of its document's directories, at each move and at each later restriction of a directory. It was reverted:

- It changed the modes of [unrelated files](unrelated-file-restricts-renamed-document.md), and of [the copies of public documents](slow-save-restricts-copies.md).
- It missed copies whose own directory was opened after the move, and renamed backups. An independent, model-run test found those.
- Seed 142 of its 200 random lineages left a copy readable. The cause is unknown; giving the saves' backups temporary names did not change the result.

No rule at the time of the move can be exact. `mv plan.txt private/old` is both a user's move and the first step of a save, and only later calls can differ.
A fix must lift the restriction again, or evaluate it at each open, as for earlier versions. Neither has been built.

Applying the document's mode and ACL to its existing backups failed 8 seeds of `TestRandomNameOperationsWithRestrictions`: `chmod` of one file changed another, unlike on a local disk.

**Test.** `copies_stay_readable_after_move`, `opened_directory_exposes_copies_of_moved_file`, `geodatabase_copy_ignores_restriction` and `existing_backup_ignores_restriction` are expected failures.
