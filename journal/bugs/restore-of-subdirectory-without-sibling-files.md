# The restore of a geodatabase's subdirectory left the rest in a later state

**Found by.** An independent, model-run test of the operator's tools.

**How it showed.** `restore /a.gdb/tiles/L01` restored only that directory if `tiles` had no file of its own.

**Cause.** The proof that a directory was part of the document at that time looked for a file in it.

**Fix.** It looks for the directory among those of the document's past tree. It costs nothing.

**Test.** `restore_of_subdirectory_without_sibling_files`.
