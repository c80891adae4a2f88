# `git gc` again removed objects before their pack

**Found by.** The existing script, in a run of the whole suite after the fix of [cycles in the log](../invariant-checks.md).

**How it showed.** `git log` in another office said "bad object HEAD" until the pack was uploaded, in 3 of 3 runs.

**Cause.** That fix seals the groups beneath a directory when its `rmdir` is logged. The dispatcher asked only of unsealed groups whether they are behind earlier saves.

**Fix.** It asks that of sealed deletions too. The saves that they wait for have no later record, so no cycle can form. Sealing only when the name is used again was the other option, but git makes those directories again at its next commit.

**Test.** `locks_and_sets/git_gc_removes_objects_before_pack`.
