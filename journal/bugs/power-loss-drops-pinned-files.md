# A power loss made pinned files unreadable

**Found by.** An independent test of durability.

**How it showed.** Both filers lost power seconds after an eviction, and returned without their link. All 24 pinned files gave `EHOSTUNREACH`.

**Cause.** An eviction moved pinned chunks to a slab that was never fsynced, and deleted the old one. Nor were the chunks of a new pin fsynced.

**Fix.** The slabs that hold a pin's chunks are fsynced, with their indexes and the directory, before the pin counts as complete and before an eviction deletes an earlier copy.

**Cost.** Up to three fsyncs for each slab that has gained pinned chunks. A cache without pins has none.

**Test.** `durability/power_loss_drops_pinned_files`, `TestCompletePinSurvivesAPowerLoss`.
