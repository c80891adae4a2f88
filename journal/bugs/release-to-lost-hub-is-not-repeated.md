# A release that a lost hub had acknowledged was not repeated

**Found by.** The simulation (`P2`), in seed 1000000038 at 27e8741d.

**How it showed.** An office released a lease behind a commit, another office got the name, and the hub was lost before it had archived either. The restored hub later gave the first office its former fence again, and accepted a commit under it. No two offices had the file open.

**Cause.** Such a release stays in the office's table until the commit has left the log. The office therefore kept the lease when it reconciled with the restored hub, and then forgot the release, which only the lost hub had.

**Fix.** The office sends the release again if a restore has come between its acknowledgement and the commit's outcome.

**Test.** `TestReleaseThatALostHubHasAcknowledgedIsRepeated`. The seed passes at that commit with this change.
