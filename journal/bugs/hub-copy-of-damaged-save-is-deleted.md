# A restarted filer deleted the hub's intact copy of a damaged save

**Found by.** An independent, model-run test of the pair, as a suspicion from reading the code.

**How it showed.** A save was acknowledged in write-through mode and not yet committed. After a bit flip and a restart of the primary it was unreadable, and
never committed.

**Cause.** A machine that is in sync never read the registry's records, and its later updates deleted them.

**Fix.** A machine that has found damaged drafts reads those records when it claims an epoch, and adopts each copy with the same stamp. Cost: if it has been
serving without the hub, its handles end as in a failover. An independent, model-run test then lost such a save when the standby returned, because pairing
deletes those records too. A primary that cannot copy a damaged draft now adopts its uploaded form first, at the same cost.

**Test.** `hub_copy_of_damaged_save_is_deleted`, `rejoin_deletes_hub_copy_of_damaged_save`.
