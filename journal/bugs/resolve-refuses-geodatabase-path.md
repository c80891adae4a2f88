# `conflicts resolve` refused the path of a geodatabase

**Found by.** An independent test of the operator's tools.

**How it showed.** Given `parcels.gdb` or the directory of its copy, the command answered that there was no unresolved conflict.

**Cause.** It compared the path only with those of the members.

**Fix.** It also compares it with the two roots of a document directory's copy.

A second independent test found that the original's directory then bypassed the check against the last list, so the command discarded a later copy that no list had shown. That path now checks what was listed for each member.

**Test.** `resolve_refuses_geodatabase_copy` and `resolve_of_geodatabase_discards_unlisted_copy`.
