# Another office's write-open committed half of the save of a file set

**Found by.** The developer of [the fix for long saves](long-save-commits-set-in-parts.md).

**How it showed.** Alice had saved a `.shp` and was writing its `.dbf`. Bob opened the `.shp` for writing in another office, and got it beside the old `.dbf`.

**Cause.** A recall ended the wait for further members.

**Fix.** The recall of an uncommitted member waits while its user is writing another member, or has just saved one. After 1 s it is refused, as for an open file.

**Cost.** That refusal. A save that pauses with no unsaved writes can still be split by a recall.

**Test.** `recall_splits_save_of_set`.
