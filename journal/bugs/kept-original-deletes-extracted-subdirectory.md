# `--keep original` deleted files that had been moved out of the copy

**Found by.** An independent, model-run test of the operator's tools.

**How it showed.** Bob moved a subdirectory out of the copy of a `*.gdb`, and edited its file. Discarding the rest of the copy deleted that file.

**Cause.** The hub looked for the top of the copy among the file's ancestors, and left the conflict open if it reached the root without finding one.

**Fix.** A file of a tree's copy that has no such ancestor counts as resolved, like any renamed copy.

**Test.** `kept_original_deletes_extracted_subdirectory`.
