# A small file set waited for an unrelated large upload

**Found by.** An independent test of the system's limits.

**How it showed.** A write-open of a shapefile of 300 kB took 70 s while another office waited for a file of 500 MB. A single file took 0.3 s.

**Cause.** The members were uploaded concurrently, with transfers of their own that copied the group's priority once. A later recall promoted only the group's.

**Fix.** A member's transfer reads the priority of its group, and adds its remaining bytes to the group's.

**Test.** `load/awaited_group_waits_for_large_upload`, `TestConcurrentUploadsShareThePriorityAndProgressOfTheirGroup`.
