# A write-open waited as long as the object store was down

**Found by.** A model-run review of [all waits](../waits.md).

**How it showed.** With the store down, another office's write-open of an uncommitted file never returned. Nor did its open of a lock file that guarded the save, or an `rmdir` that needed the commit.
The holder's own next save waited behind the recall.

**Cause.** Those waits ended only with the commit or a cut, and the hub kept renewing the leases.

**Fix.** The filer records since when each group's attempts have failed without uploading a byte. After 30 s, a recall or a call that waits for that group is refused. So is any other that has then made no progress for 8 s,
which covers the indirect waits. A call that is only behind a recall proceeds when that is refused. A fixed timeout would also have refused the hand-off of a large file on a slow link.

**Cost.** An outage of over 30 s fails such a call, which used to succeed late. Each new recall can delay the holder's own write-open by 2 s, or 10 s for a lock file.

**Test.** `store_outage_blocks_write_open`, `TestHandOffIsRefusedIfItsCommitKeepsFailing`. `TestHandOffOutlastsAShortStoreOutage` and `TestHandOffAwaitsALongUploadBesideAFailingCommit` check the other direction.
