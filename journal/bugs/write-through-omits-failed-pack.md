# Without a standby, `fsync` succeeded although a pack had failed

**Found by.** An independent test of durability.

**How it showed.** Two uploads shared a pack, which the object store failed. The second file's `fsync` succeeded, the primary lost its disk, and the save was in no file or copy.

**Cause.** Two faults met. A pipelined record names the packs that the hub must wait for, and the filer left out every finished pack, also a failed one. It checked the upload's error
instead, which a step sets only when its last pack ends. And the hub verified the manifests of such records only after the first garbage collection.

**Fix.** Each pack keeps its own result, and an upload with a failed pack is not reported early. The hub verifies these records in every generation, as it does commits. Either change closes the case.

**Cost.** Before its first collection a hub now reads the index of each new pack for a save without a standby, as it always did afterwards.

**Test.** `write_through_omits_failed_pack`, `TestUploadIsNotReportedWhileAStepHasAFailedPack`, `TestRegistryRecordsAreKeptAndVerified`.
