# A Revit model that nobody has contested keeps its old contents after an outage

**Found by.** An independent check of recorded histories.

**How it showed.** A program that was no participant saved a model through an open handle, before and after the end of the term. Nobody else touched it, yet all those saves were only in a conflict copy.

**Cause.** A save after the term makes the hub reject its group, and then apply it if nobody contests it. The hub took every rejected change of a shared set for a loss of that set's lease, even if the lease had never been revoked.

**Fix.** From mutation revision 5 on, the set is not lost while the fence that the mutation records for it is current.

**Test.** `uncontested_model_is_rejected`, `TestUncontestedModelTakesEffectAfterTheTerm`.

**Open.** Only the shard of the `.rvt` knows that fence. If the same group also changes `NAME_backup` in another shard, it still becomes one whole copy.
