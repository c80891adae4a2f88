# A damaged list of condemned packs blocked every commit

**Found by.** A suspicion from an independent, model-run test of the operator's tools.

**How it showed.** While a round of garbage collection was unfinished, the hub refused all saves, and the round never finished.

**Cause.** The verification of each commit and the round's next step both needed `gc/ROUND.condemned`.

**Fix.** Only the packs of a round's plan are swept, so the plan replaces a damaged list. If there is no plan yet, an empty one is created, and the garbage
waits for the next round.

**Test.** `TestDamagedListOfCondemnedPacksBlocksNeitherCommitsNorCollection`.
