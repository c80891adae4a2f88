# Copies stayed readable when their document moved into a private directory

**Found by.** A review of the documented limits.

**How it showed.** After `mv pay.txt private/`, everybody could still read its conflict copy and `pay.txt.bak`.

**Cause.** Only a change of the document's own permissions reached its copies.

**Fix.** Before it answers a move or a commit that makes a copy, the leader gives each copy and backup the limits of its document's directories. It also indexes those whose document is elsewhere,
so that a later restriction or move of a directory finds them without searching its subtree. `mv * private/` renames a backup before its office has seen that restriction, so the hub accepts such a rename and restricts the file under its new name.

**Cost.** Mutation revision 3, and a new kind of record. A move between directories takes further reads in the hub, and one into a private directory, like a directory's restriction, can need every shard.
Nothing lifts the restriction when the document returns. Moves before the upgrade are not indexed.

**Failed attempt.** Applying the document's mode and ACL to its existing backups failed 8 seeds of `TestRandomNameOperationsWithRestrictions`: `chmod` of one file changed another, unlike on a local disk. So `existing_backup_ignores_restriction` is an expected failure.

**Test.** `copies_stay_readable_after_move`, `TestRandomLineagesWithCopies`, and `copyrestriction_test.go`. Of 200 seeds, only seed 142 fails; the suite runs 60. There a save moves the document to the ordinary name `previous`, which the hub probably takes for a rename.
