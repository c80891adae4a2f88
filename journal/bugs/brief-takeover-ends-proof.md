# A standby's brief takeover made a copy of an editor's own save

**Found by.** The fault test, in seeds 3106 at 82677b32 and 3112 at d099581d. The cause is older than those commits.

**How it showed.** The LAN was cut, and the standby served for about a second. After it had rejoined, an editor on the primary made a visible copy of its own previous save.

**Cause.** At its takeover the standby noted, in the record of each open file, that the editor had lost its handle. The pair merges the records that were written during a split.
This one named the version from before the split, so the editor seemed to hold either version.

**Fix.** That write keeps the record's stamp, so it alone causes no merge. A record that a client has used on the standby is still merged, and can still make a needless copy.
So can one whose directory has moved since its last use.

**Test.** `TestTakeoverThatServesNobodyLeavesThePrimarysEditorItsProof`, `TestSplitPairMergesARecordWithAKeptStampOnlyAfterAnotherChange`.
