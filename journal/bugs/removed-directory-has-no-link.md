# A geodatabase got a single conflict copy while its old directories were being removed

**Found by.** The project's own script `renamed_parent_splits_geodatabase_copy`, which failed in 2 of about 100 runs on a loaded machine.

**How it showed.** An outdated save of a `*.gdb` made the copy of the whole document, and also a single copy of `index/a1.spx` inside the original. Keeping that one mixed the document.

**Cause.** A directory's link is in its parent's shard, and the record of its removal in its own. The hub looked for the old `index` after the first shard had applied the removal and before the second had, and found neither.
It then took the replaced file for no part of a document. A move has the same interval, and the limits of earlier versions use the same query.

**Fix.** `FindLastLinks` asks again for each directory without a link, and the shards first wait for its prepared moves and removals. Cost: one more round of calls between hub nodes for such a directory.

**Test.** `TestLastLinkIsFoundThroughoutAMoveAndARemoval`.
