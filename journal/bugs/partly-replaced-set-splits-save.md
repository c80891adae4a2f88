# A save was split if a colleague had replaced one open member

**Found by.** An independent, model-run test of [the fix for a replaced set](replaced-set-is-saved-in-single-copies.md).

**How it showed.** Bob replaced the `.dbf` of a shapefile that Alice had open. Her `.shp` and `.shx` went beside it, and her copy had her `.dbf` with the former `.shp` and `.shx`.

**Cause.** Only the replaced member lost its name.

**Fix.** The filer groups a client's write handles by file set, and decides at the save. If one of them is outdated, and the client has not reopened that name for writing,
the first write through any of them moves them all to the copy. A write fails with `ESTALE` if its file cannot move: another client has it open for writing, or it is a later version than the client had loaded.
Creating, emptying, renaming or deleting another member by name is refused. An open that reaches a moved file through the kernel's cached name starts again from the path.
An earlier attempt moved the handles at the replacement, which split the save of a program that had reopened the `.dbf`.

**Cost.** Those refusals last until the program closes or reopens the replaced member.

**Test.** `partly_replaced_set_splits_save`, and `loadedset_test.go` in `internal/edge/vfs`.
