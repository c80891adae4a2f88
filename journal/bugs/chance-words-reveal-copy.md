# Words that compressed files share by chance made a visible copy

**Found by.** The fault test, in seeds 3110 at 0345cbcb and 3106 at 82677b32. The comparison is older than those commits.

**How it showed.** A client that had known an older version read the head and replaced it. The head became a visible copy.

**Cause.** After a reload the filer compares the words of the three versions. Most words of compressed data have one or two letters, so an unrelated save seemed to keep most of a small older version,
and to lack the words of a much larger head. That held for 11 of 600 triples of the fault test's contents, with sizes up to 1 MiB.
Both copies followed such a reload. The record lacks the sizes of the saves, so their cause is inferred.

**Fix.** If the older version is not UTF-8, the save must also have a tenth of its 4-byte sequences. None of 3,000 triples then matched.
The fault test's versions also share whole blocks at random, so the comparison of chunk lists may still match; that was not measured.

**Test.** `TestUndoesEditIgnoresWordsThatCompressedFilesShareByChance`.
