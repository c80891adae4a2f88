# A save that failed with `EROFS` became the head

**Found by.** An independent test of the core.

**How it showed.** The primary was paused during a save, and the standby took over with its record. The primary resumed, found itself alone and failed `fsync` with `EROFS`, which means that the call was not applied.

**Cause.** The primary withdrew the record on its own disk only, and did not consider that it had sent it.

**Fix.** A save or a change of a name or of attributes that the standby may have received fails with `ETIMEDOUT`, whose outcome is unknown.

**Cost.** A call that is in flight when a paired filer loses both its standby and the hub gets `ETIMEDOUT` too. One in write-through mode still gets `EROFS`, although the hub may have its record.

**Test.** `durability/refused_fsync_becomes_head`.
