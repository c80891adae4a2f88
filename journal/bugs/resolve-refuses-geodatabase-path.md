# `conflicts resolve` refused the path of a geodatabase

**Found by.** An independent test of the operator's tools.

**How it showed.** Given `parcels.gdb` or the directory of its copy, the command answered that there was no unresolved conflict.

**Cause.** It compared the path only with those of the members.

**Fix.** It also compares it with the two roots of a document directory's copy.

**Test.** `resolve_refuses_geodatabase_copy`.
