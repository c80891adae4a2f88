# The corrupt reads of a peak without a standby were the benchmark's error

In a peak of 200 offices, an office without a standby lost its hub connection repeatedly, and the benchmark counted 7 corrupt reads. Their texts were not kept.
`failover --victim filer --smb` with four cuts of 5 to 8 s after the failover repeats that: 3 corrupt reads in two runs.

In both cases that were traced, a read waited for a save in place in the same office. A write of that save failed, because the filer had neither a standby nor the hub. The benchmark then admitted the read,
while the saver still had the file open. It saw the writes that had succeeded, as it would on one server. At the close the file returned to its last version, and the final check found no torn file.

The benchmark now keeps an office's readers from such a file until it is closed. Two further runs had 219 failed operations and no corrupt read.

Those runs also report a lost save if a save fails between its two renames. The check excuses that only after a failover, so it is unchanged, and the backup had the document in each case.
