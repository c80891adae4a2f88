# A later save scattered the copy of a replaced file set

**Found by.** An independent, model-run test of the core under faults.

**How it showed.** During an outage Alice saved an outdated shapefile over Bob's version, and Carol then saved it. Bob's version became three copies, each with one of his members and two of Carol's.

**Cause.** Both saves were in one commit group. The hub took the last version of each member that was not Alice's as the state before her save, also if it followed hers.
The copy of a `*.gdb` with subdirectories, which is made from the histories, had the same mistake.

**Fix.** In a group only the mutations before the outdated one count. The copy of a tree omits what colleagues in the saver's office have saved after that save began.

**Test.** `internal/hub/state/testdata/sets/outdated_save_and_later_save`, `TestCopyForAnOutdatedSaveOmitsALaterSaveOfItsGroup`.
