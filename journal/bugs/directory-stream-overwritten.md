# A directory's named stream was overwritten with no copy

**Found by.** An independent, model-run test of the clients.

**How it showed.** Two offices edited `site:notes`, and the outdated save replaced the committed one. Unit tests then showed that a stream was also dropped when its
change was rejected, and when two offices' new directories merged.

**Cause.** Only the streams of files were judged, and the hub had no form for a directory's copy.

**Fix.** From revision 3 the hub keeps such streams in an empty file beside the directory, with the directory's permissions at that time. Salvage sends these changes too.

The index of copies records the directory's ID, so its later restrictions reach the copy under any name. `conflicts resolve --keep copy` writes the copy's streams to the directory, and then deletes the copy.
Those are separate commits, and a stream that only the directory has stays.

**Test.** `directory_stream_save_overwritten`, `TestNamedStreamOfADirectoryIsKept`, `directory_stream_copy_ignores_restriction`.
