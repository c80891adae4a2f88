# A refused refill left no previous version

**Found by.** An independent test of [the handling of refusals](../refusals.md).

**How it showed.** After `: > f; job >> f` met a quota at its first write, the file was empty and had no visible copy. Release 0.6.0 made one.

**Cause.** Only a successful write joined its handle to the save that had emptied the file.

**Fix.** A refused write joins it too. That has no cost for other writes.

**Test.** `refused_refill_keeps_no_previous_version`, `TestRefusedRefillKeepsThePreviousVersion`.
