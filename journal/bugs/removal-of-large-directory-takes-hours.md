# `rm -r` of over 10,000 files took a round trip for each

**Found by.** An independent test of the system's limits.

**How it showed.** At 250 ms, `rm -r` of another office's 20,000 files removed 3.9 a second. With 10,000 files it removed 220.

**Cause.** Above 10,000 entries, `rm`, `chmod` and `find` sort a directory by inode number, which is a hash. The burst spent its 4,096 leases in the order of names.

**Fix.** After eight files with rising inode numbers, a miss makes the burst return its unused leases and follow that order.
In simulation, 500 of 6,000 files took 31 s and now take under 4 s. The script removed 29.9 files a second in one run, against its minimum of 30, on 8 cores with a load average of 60.
That machine created about 55 a second. It has not run on an idle one.

**Cost.** The burst reads the directory from the catalog once, and keeps up to 100,000 names in memory. A directory of over 10,000 subdirectories is still walked by name.

**Test.** `load/removal_of_large_directory_takes_hours`, `TestBurstFollowsTheOrderOfInodeNumbers`.
