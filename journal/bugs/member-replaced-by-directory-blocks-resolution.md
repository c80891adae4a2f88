# A copy in which a directory replaced a file could not be kept

**Found by.** An independent, model-run test of [the resolution of document directories](kept-geodatabase-leaves-subdirectories.md).

**How it showed.** A cut-off user replaced a file of a `*.gdb` by a directory. `--keep copy` failed with "not a directory".

**Cause.** A resolution makes directories before its one commit, so the file still had the name. The hub had also put an empty conflict copy of the directory into the original.

**Fix.** [One commit replaces a file by a directory, or the reverse](../set-versions.md#what-was-built). Two earlier attempts failed:

- Deleting the file first left the original without it if the resolution was refused.
- Renaming the entry first, and back after a refusal (c7cd0973), [left it renamed](interrupted-resolution-renames-member.md) after a failover or a link drop.

**Test.** `member_replaced_by_directory_blocks_resolution`, `refused_resolution_keeps_replaced_entries`.
