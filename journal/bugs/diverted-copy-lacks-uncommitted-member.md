# The copy of a partly replaced file set lacked an uncommitted member

**Found by.** An independent, model-run test of the fix for partly replaced file sets.

**How it showed.** Alice saved one member of an open shapefile, Bob replaced another, and her next save went to a copy. The copy lacked her first save, and `conflicts resolve --keep copy` removed that member from the original.

**Cause.** A recovery copy commits at once, while the version that it names waited for the rest of its set. The hub can copy only versions that it has.

**Fix.** The copy commits after the records whose versions it names, and no later save supersedes those. It can appear that much later.

**Test.** `diverted_copy_lacks_uncommitted_member`.
