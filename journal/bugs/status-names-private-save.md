# `status` named a set-aside save to every user

**Found by.** An independent test of the guards.

**How it showed.** An ordinary user read the name of a file in a private directory.

**Cause.** The method ignored its caller.

**Fix.** Other users than root get only the time of each such save.

**Test.** `status_names_private_set_aside_save`.
