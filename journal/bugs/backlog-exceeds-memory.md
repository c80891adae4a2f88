# A backlog could exceed the filer's memory

**Found by.** An independent test of the system's limits.

**How it showed.** 100,000 uncommitted changes took 1.06 GB, and one with a stream of 64 kB up to 0.8 MB. The only limit was a million changes, and the manual gives a filer 1 GB.

**Cause.** The operation log is in memory. A heap profile of 10,000 changes shows 4.7 kB alive for each, in over 20 places, of which the largest has 14%. The garbage collector doubles that.

**Fix.** The log estimates its memory, and refuses changes with `ENOSPC` and a warning at seven eighths of the process's memory less 256 MiB. The memory of a change is not reduced: no single place gains much, and a million in 2 GB need a log on disk.

**Cost.** A million changes need 14 GB, as before. A smaller filer now refuses where it would have swapped or been killed. The estimate uses the tester's figures; no backlog was run up to a real limit of 2 GB.

**Test.** `durability/backlog_exceeds_memory`, `TestCapacityFollowsTheMemoryLimit`, `TestMemoryLimitIsThatOfTheStrictestControlGroup`.
