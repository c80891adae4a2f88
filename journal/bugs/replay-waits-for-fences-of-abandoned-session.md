# A filer never salvaged the log of a lease session that was abandoned during a restore

**Found by.** The simulation (`P5`), in seed 930061269 at ca78e8e.

**How it showed.** An office had yet to get new fences from a rebuilt hub when both filers failed, and one took over with an old disk. The other returned with the acknowledged saves, and logged `cannot salvage saves yet` forever.

**Cause.** A replay is a transaction, and the hub deferred every transaction of a lease session with unconfirmed fences. Only a reopening confirms them, and nobody reopens an abandoned session.

**Fix.** From mutation revision 3, a replay waits only until the hub awaits no office. An `rmdir` has no revision, so it is refused as contested and its empty directory stays. So is an older filer's group, whose saves are then salvaged.

**Test.** `TestLogOfASessionThatWasAbandonedDuringARestoreIsSalvaged`.
