# The original of a re-exported geodatabase could not be kept

**Found by.** An independent test of the fix that omits removed tables from such a copy.

**How it showed.** If the copy shared no file name with the original, `conflicts resolve --keep original` said that the copy was the only file.

**Cause.** The check for a deleted original looked only at the names of the copy's members.

**Fix.** For a document directory it also counts the files that only the original has, except lock files. Other sets keep the former rule, because a leftover journal or sidecar is no original.

**Test.** `geodatabase_original_cannot_be_kept`.
