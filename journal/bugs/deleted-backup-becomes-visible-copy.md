# A deleted backup became a visible copy

**Found by.** Seed 960002562 of the simulation, at e294ace9.

**How it showed.** A connected office saved by renaming its document to a temporary name, and deleted that backup 2.4 s later. The save became the head and an applied copy, and the backup a visible copy.

**Cause.** An unreachable office had the lease of the backup's name, so the commit group waited, and the deletion went into the next group. A recall of the document then sent the first group without that lease.
A temporary name rejects no save if the save has only passed through it, but that rule looked at one group.

**Fix.** A temporary name without a save also counts as passed through if its last record in the log is a deletion. The save is accepted, and the backup is a listed copy.

**Test.** `TestDeletedBackupWithARefusedNameMakesNoVisibleCopy`.
