# A move just after a save in place stayed unpublished for two minutes

**Found by.** An independent, model-run test of the core.

**How it showed.** A shell saved a document in place, and at once moved it to a backup's name or into a new directory that had another file. All its processes ended. For 120 s, other offices saw the former name and were refused it.

**Cause.** Those are the calls of a save, so the backup or the other file counted as the document's replacement. The filer found the removal finished, but used that only for a failover or a drain.

**Fix.** When the process that made a finished removal has ended, only a temporary file still counts as its replacement.

**Failed attempt.** Dropping those replacements after 3 s for every client left documents missing during stalled saves (`TestDocumentStaysReadableElsewhereThroughAStalledSave`). So the wait remains while the process runs, and for an SMB client, which may reconnect.

**Test.** `hangs/finished_move_stays_unpublished.py` and `TestMoveAfterASaveInPlaceIsPublishedWhenItsProcessHasEnded`. The remaining wait: `hangs/move_by_running_client_stays_unpublished.py`, an expected failure.
