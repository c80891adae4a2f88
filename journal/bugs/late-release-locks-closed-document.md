# A closed document stayed locked for 15 s, depending on the order of two requests

**Found by.** The project's CI, in `TestRandomOperations/seed2`. It repeated in 3 of about 40 runs on a loaded machine.

**How it showed.** A program closed `plan.dwg`, and then created `save.tmp`. Four seconds later another office could not rename `plan.bak`, a companion of the document.

**Cause.** A temporary file that is created before the document's close counts as a pending save, and keeps the lock for 15 s. The time of the close was that of the FUSE release, which the kernel sends after `close(2)` has returned. The creation sometimes overtook it.

**Fix.** The time of the close is that of the handle's last flush, which is part of `close(2)`. It costs nothing.

**Test.** `TestTemporaryFileThatPrecedesOnlyTheReleaseIsNoStalledSave`.
