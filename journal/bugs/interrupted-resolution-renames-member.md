# An interrupted resolution left a geodatabase's member under another name

**Found by.** An independent, model-run test of the operator's tools.

**How it showed.** After a failover or a link drop during `conflicts resolve --keep copy`, the live `*.gdb` had `replaced-ID` in place of a member.

**Cause.** The fix of [a refused resolution](member-replaced-by-directory-blocks-resolution.md) committed a rename before the resolution, and only the running command undid it.

**Fix.** That fix is taken out, since a refusal is less harmful than a broken document. The command names the entry, and changes nothing.

**Test.** `interrupted_resolution_renames_member`, `outage_during_resolution_renames_subdirectory`.
