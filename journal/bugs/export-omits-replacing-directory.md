# An export succeeded without a directory that had replaced an exported one

**Found by.** An independent, model-run test of the operator's tools.

**How it showed.** An office moved a directory that the export had not reached to a name that it had already written. The export lacked the contents, and exited with 0. A file that was moved over an exported one did the same.

**Cause.** The second walk only checked that the path existed in the destination.

**Fix.** For each directory the export remembers hashes of its subdirectories' and symlinks' IDs, and of the names that its files had in other directories. A new one shows a move into it. Cost: 8 bytes of memory for each, and each directory's path.
The first fix compared each name's document ID and former names. An independent, model-run test showed that every save with a backup then failed the export, and that a save by rename hid a move because it changed the birth time.

**Test.** `operator_tools/export_omits_replacing_directory`, `export_fails_for_save_with_backup`, `export_omits_file_saved_after_move`.
