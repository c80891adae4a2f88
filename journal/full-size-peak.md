# The peak at full size

## Questions for separate machines

Forty offices with Samba, real TCP and 117 GB of files overload one machine with 32 cores and do not fit on its disk.

1. Is the p99 open wait of the whole firm, with 1% loss and all disturbances, within 1.1 times the ideal plus one round trip? Where does the rest go?
2. Does that ratio hold for 200 offices, with caches below the working set?
3. At what load, and in which component, do 400 offices saturate, and do they recover?
