# No log named a console action that a failover had interrupted

**Found by.** An independent test of the guards.

**How it showed.** A restore had changed files, and only root appeared as their author.

**Cause.** Actions were logged with their outcome only.

**Fix.** `admin.LogAction` also logs the request, for the console and the commands.

**Test.** `interrupted_console_action_is_not_logged`.
