# One record without uploaded bytes blocks every save of its office

**Found by.** An independent test of durability.

**How it showed.** The standby died while a program saved small changes to a file of 300 MiB that was not yet uploaded. A colleague's save of 1 kB was still blocked after 20 s.
The recovery copy of a failed large save had the same effect, and also stopped commits: 52 s instead of 0.9 s.

**Cause.** In write-through mode the hub gets the batches strictly in order, and a record only after its bytes. While one record waits, only heartbeats are sent.

**Fix.** None; the bug is open. [Overtaking that record](../overtaken-batches.md) removed the wait, but [lost acknowledged changes](overtaking-undoes-acknowledged-changes.md), and was undone.

**Test.** `load/standby_death_blocks_all_saves` and `durability/failed_save_blocks_write_through` are expected failures.
