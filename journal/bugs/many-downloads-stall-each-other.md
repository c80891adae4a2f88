# Thousands of downloads stall each other

**Found by.** A profile of the burst in `load/overload_of_filer_refuses_other_office`.

**How it showed.** 2,500 simultaneous edits of uncached files of 5 kB took 39 and 88 s. After a few seconds with little CPU time, up to 2,390 of their reads failed with `EHOSTUNREACH`.

**Cause.** Each of a transfer's several updates read the priority of every other transfer, under the scheduler's mutex. That was 49% of the primary's CPU time.

**Fix.** Beyond 64 transfers, each further one adds 20 µs to the time between two readings. The burst took 3.8 and 5.5 s, and 15 to 16 s of CPU time instead of 35 and 52. The shared machine was less busy in those runs.
With 2,500 transfers a change of priority takes effect up to 50 ms later.

**Test.** `TestManyFlowsCostLinearlyManyReadingsOfPriorities`.
