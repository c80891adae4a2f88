# A copy in which a directory replaced a file could not be kept

**Found by.** An independent, model-run test of [the resolution of document directories](kept-geodatabase-leaves-subdirectories.md).

**How it showed.** A cut-off user replaced a file of a `*.gdb` by a directory. `--keep copy` failed with "not a directory".

**Cause.** A resolution makes directories before its one commit, so the file still had the name. The hub had also put an empty conflict copy of the directory into the original.

**Fix.** The resolution first renames each entry of the original that has the other kind in the copy, and compares both sides again. Its commit then removes the renamed entry, and a refusal renames it back.
The empty copy is removed afterwards. An earlier attempt deleted the file first, so a refused resolution left the original without it.

**Cost.** The entry is named `replaced-…` for a moment, and stays so if the filer fails then. Repeating the resolution removes it.

**Test.** `member_replaced_by_directory_blocks_resolution`, `refused_resolution_keeps_replaced_entries`.
