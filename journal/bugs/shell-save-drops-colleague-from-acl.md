# A save by two programs drops colleagues from a document's ACL (open)

**Found by.** An independent, model-run test of [the fix for saves in a group's directory](save-empties-acl-in-group-directory.md).

**How it showed.** After `sort plan.txt > sorted.txt; mv sorted.txt plan.txt`, the ACL named only the saver. The directory's ACL named their group.

**Cause.** A file with an unrelated name counts as a save only if the process that renames it has written it.

**Failed attempt.** Counting every own file of the directory passed the script. It failed `unrelated_file_gains_no_reader`: an older, unrelated file got a reader from outside the group.

**Test.** `shell_save_drops_colleague_from_acl` is an expected failure.
