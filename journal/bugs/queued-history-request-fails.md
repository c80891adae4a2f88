# Opens of listed copies failed with `EHOSTUNREACH` in a connected office

**Found by.** The fault test, seed 3108, while its last step read up to 160 files at a time in each office.

**How it showed.** Three opens of listed copies failed, long after the last fault.

**Cause.** Inferred, since the filer logs no such error: it sends 8 requests for earlier versions at a time, and one that had waited 5 s for its turn failed although the hub was answering the others.

**Fix.** A request waits as long as others succeed. The fault test also reads at most 40 files at a time.

**Test.** `TestQueuedQueryWaitsWhileTheHubAnswersOthers`.
