# Small saves occupied up to 40 MiB each

**Found by.** An independent test of durability.

**How it showed.** In an outage one user saved a model of 20 MiB repeatedly, and another saved sheets of 300 kB. Saves failed with `ENOSPC` when 25 MiB were uncommitted on a disk of 400 MiB.

**Cause.** A new segment adopted the largest spare file, and nothing truncated that.

**Fix.** Only the last four adopters keep the unwritten tail of their files, and they lose it before the cache shrinks or a write is refused. The rule needs no close, which a standby never sees.

The first version waited for the mutex of the segment that it truncated. An independent reading found that a write on a full standby reserves its space under that mutex, so a segment that is being written is now skipped.

**Cost.** One `ftruncate` in the background for each adopted file that outlives four later adoptions. The tails that exist at a restart, at most 160 MiB, stay until their saves commit.

**Test.** `durability/small_saves_keep_large_spares`, `TestSmallSavesReturnTheSpaceOfAdoptedFiles`.
