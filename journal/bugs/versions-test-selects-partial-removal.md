# The Previous Versions test selected a snapshot of a partly removed tree

**Found by.** A CI run of adb1b0fe with the race detector, at a load average of 300.

**How it showed.** `TestFeatures/versions` found a removed directory empty in the newest snapshot.

**Cause.** A race in the test. A deletion adds a snapshot for the second before its commit. If a directory's removal commits in a later second than those of its files, the newest snapshot correctly shows it empty. With a delay between those removals, ca78e8e0 fails in the same way.

**Fix.** The test selects the newest listed snapshot that precedes the start of the removal. The product is unchanged.

**Test.** With that delay inserted, it fails without the fix and passes with it.
