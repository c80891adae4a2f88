# Another program's failed write undid a finished rename or deletion

**Found by.** An independent, model-run test of the core.

**How it showed.** `mv` or `rm` succeeded, and `dd` then got `ENOSPC` under the free name. Half a minute later the old file was back in every office.

**Cause.** Any failed save of a user counted as the continuation of that user's removal.

**Fix.** A failed call undoes a removal only if the same client has made both, or a temporary file already links them. It undoes no move to an ordinary
directory by a user who was not editing the file. The edit session records that another client has
created the name, also for a failover. Cost: a script that runs `rm` and then a `cp` that fails leaves the name free, as on a local disk. The history has the deleted version.

**Test.** `full_disk_undoes_finished_removal`, `TestFailedCreationByAnotherClientUndoesNoRemoval`, `TestFailedCreationUndoesNoMoveToAnotherDirectory`.
