# The copy of a geodatabase that was exported anew has a table of the removed one

**Found by.** An independent test of moved and removed directories.

**How it showed.** A cut-off office removed `x.gdb` and exported it again, and another office edited it. The conflict copy had the new tables, and one that only the removed geodatabase had.

**Cause.** Inferred from the code: the second directory merges into the first, and its branch starts from the hub's members.

**Fix.** None has been tried. The bug is open, and 0.6.0 has it too.

**Test.** `reexported_geodatabase_copy_has_removed_table`, which is expected to fail.
