# A split pair made a conflict copy of a save that both filers had

**Found by.** `TestSplitPairWithoutTheHubOnlyReadsUntilTheLANReturns`, which failed in about one run of four on a loaded machine.

**How it showed.** A save just before the pair's LAN failed, during an outage, became a visible copy although nobody else had changed the file.

**Cause.** The standby had the save's flush record, but not its publication. When it began to serve reads, it published the record itself, under another key and in a batch of its own.
After the split it took that for a save that the primary lacked. If its salvage reached the hub before the primary's commit, the hub kept a copy.

**Fix.** A machine salvages no save whose version ID and mode are among its new records, with their bytes.

**Test.** `split_pair_copies_shared_save` keeps the file open, so that the salvage always came first.
