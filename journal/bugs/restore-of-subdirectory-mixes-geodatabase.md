# Restoring a subdirectory mixed a geodatabase

**Found by.** An independent, model-run test of the operator's tools.

**How it showed.** `restore a.gdb/sub` left files of two saves.

**Cause.** Only a restored file was checked for a document directory above it.

**Fix.** A directory is too, and restores the whole document.

**Test.** `restore_of_subdirectory_mixes_geodatabase`.
