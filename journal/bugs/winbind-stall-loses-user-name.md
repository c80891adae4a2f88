# One slow answer of winbind logged a user under a number for good

**Found by.** An independent test of public bug reports.

**How it showed.** `activity`, `user block` and `revert` no longer found the name.

**Cause.** Two caches, of Samba's adapter and of the file system, kept the failure.

**Fix.** One cache replaces both, and repeats a lookup without a result after 5 s. Repeating it at every change would cost each one a second while winbind stalls.

**Test.** `winbind_stall_loses_user_name`.
