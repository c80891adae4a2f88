# A directory's named stream was overwritten with no copy

**Found by.** An independent, model-run test of the clients.

**How it showed.** Two offices edited `site:notes`, and the outdated save replaced the committed one. Unit tests then showed that a stream was also dropped when its
change was rejected, and when two offices' new directories merged.

**Cause.** Only the streams of files were judged, and the hub had no form for a directory's copy.

**Fix.** From revision 3 the hub keeps such streams in an empty file beside the directory, with the directory's permissions at that time. Salvage sends these changes too.

**Open.** `conflicts resolve --keep copy` refuses that copy with "is a directory", so the user copies the stream back. A later restriction of the directory does not reach the copy.

**Test.** `directory_stream_save_overwritten`, `TestNamedStreamOfADirectoryIsKept`. The open cases: `directory_stream_copy_ignores_restriction`, an expected failure.
