# A filer never salvaged the log of a lease session that was abandoned during a restore

**Found by.** The simulation (`P5`), in seed 930061269 at ca78e8e.

**How it showed.** An office had yet to get new fences from a rebuilt hub when both filers failed, and one took over with an old disk. The other returned with the acknowledged saves, and logged `cannot salvage saves yet` forever.

**Cause.** A replay is a transaction, and the hub deferred every transaction of a lease session with unconfirmed fences. Only a reopening confirms them, and nobody reopens an abandoned session.

**Fix.** The hub refuses that replay as contested, so the filer salvages the saves. Only the error's code changes, and no replicated state. The saves can become visible copies, and their renames and deletions are not applied.

**Test.** `TestLogOfASessionThatWasAbandonedDuringARestoreIsSalvaged`.
