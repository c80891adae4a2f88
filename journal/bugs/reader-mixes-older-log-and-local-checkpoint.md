# A reader combines an older log with its own office's checkpoint

**Found by.** An independent, model-run test of SQLite in WAL mode.

**How it showed.** Another office changed the log that a reader had open. After a checkpoint in the reader's office, its query returned rows of two versions.

**Cause.** By reading the code: the reader's log and index are superseded, but its database is current. The writer uses another index, which lacks the reader's mark.

**Still open.** Returning `ESTALE` for reads of a current database by a client with a superseded log made the script pass. The wrong rows returned once another process had read the file, probably from the kernel's cache. It was not kept.

**Test.** `locks_and_sets/reader_mixes_older_log_and_local_checkpoint` is expected to fail.
