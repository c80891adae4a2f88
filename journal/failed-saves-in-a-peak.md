# The corrupt reads of a peak without a standby were the benchmark's error

In a peak of 200 offices, an office without a standby lost its hub connection repeatedly, and the benchmark counted 7 corrupt reads. Their texts were not kept.
`failover --victim filer --smb` with four cuts of 5 to 8 s after the failover repeats that: 3 corrupt reads in two runs.

In both cases that were traced, a read waited for a save in place in the same office. A write of that save failed, because the filer had neither a standby nor the hub. The benchmark then admitted the read,
while the saver still had the file open. It saw the writes that had succeeded, as it would on one server. At the close the file returned to its last version, and the final check found no torn file.

The benchmark now keeps an office's readers from such a file until it is closed. Four further runs had 836 failed operations and no corrupt read.

One of the six runs reported a double grant, which is **not traced**: its logs were not kept, and two runs with more shared files did not repeat it. A failed flush ends its user's connection, and so closes that user's other files.
The benchmark counts those as open until it calls their close, up to 30 s later. Those two runs had 19 such closes, so that is the likely cause.

Those runs also report a lost save if a save fails between its two renames. The check excuses that only after a failover, so it is unchanged, and in each case the backup had a whole version.
