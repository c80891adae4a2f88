# One record without uploaded bytes blocked every save of its office

**Found by.** An independent test of durability.

**How it showed.** The standby died while a program saved small changes to a file of 300 MiB that was not yet uploaded. A colleague's save of 1 kB was still blocked after 20 s.
The recovery copy of a failed large save had the same effect, and also stopped commits: 52 s instead of 0.9 s.

**Cause.** In write-through mode the hub got the batches strictly in order, and a record only after its bytes. While one record waited, only heartbeats were sent.

**Fix.** Only that record and the deletions of its batch are withheld, and only callers that wait for that batch wait for the upload. See [overtaking](../overtaken-batches.md).

**Cost.** If the primary also dies after a batch was overtaken and before its upload ends, the partner starts a new lease session and salvages the saves.

**Test.** `load/standby_death_blocks_all_saves`, `durability/failed_save_blocks_write_through`, `TestSaveInFlightAtTheDeathOfTheStandbyDelaysNoOtherSave`,
`TestHubKeepsTheSavesThatAnOvertakenBatchReplaces`, `TestWaitWithoutARecordOvertakesAnUpload`.
