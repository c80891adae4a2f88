# A resolution discarded an export that no list had shown

**Found by.** An independent test of `37a7e50c` and `16747ff3`.

**How it showed.** An administrator listed the conflict of `x.gdb`, and somebody else resolved it. A second conflict arose from an export with other file names.
`conflicts resolve x.gdb --keep original` removed that copy, where it should have asked for a new list.

**Cause.** The listed revision was recorded only under the paths of the members, and the second copy had none of them.

**Fix.** It is recorded under the path of the document directory too.

**Test.** `resolve_discards_unlisted_export`.
