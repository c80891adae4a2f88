# An outage just after the open of a document blocked its whole directory

**Found by.** A model-run test of the documented limits.

**How it showed.** A program opened six files for writing and the link dropped. For a whole term other offices could open or create nothing in that directory.

**Cause.** Three write-opens in a row, as for any shapefile, took a [directory lease](../directory-leases.md).

**Fix.** No lease is taken ahead of its use in an existing directory: not for a burst, for a walk through a tree, or for a document's references. They cannot be made safe. The office uses such a lease without telling the hub,
so the hub sees the same messages whether or not a file was opened just before the cut, and P4 forbids a grant if it was. A first attempt only raised the threshold to 16 write-opens.
[A new directory](outage-locks-new-directory.md) still has a directory lease.

**Cost.** Each name whose lease the office lacks takes a round trip, and another if an office must hand it over. At 250 ms, 100 write-opens took 51.6 s instead of 8.6 s (one run each), and copying 200 files into an existing directory
[54 s instead of 1.1 s](../directory-leases.md#the-gain-by-itself). `rm -r`, `chmod -R` and `restore` slow down alike, and the `rmdir` of an older directory waits for the hub. The bytes of references are still fetched ahead.

**Since then** leases are [taken ahead again](../leases-ahead.md), with a bound on what a cut locks.

**Test.** `outage_locks_directory_after_burst`, `TestOutageThreeSecondsAfterABurstBlocksNoOtherName`, `TestOutageDuringABurstLocksABoundedNumberOfFiles`, `TestOutageBlocksNoReferenceThatWasNotOpened`.
