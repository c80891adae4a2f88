# The wait for a temporary name's lease ended its document's edit session

**Found by.** The simulation (`save-refused`), in seeds 930075803 and 930083536 at ca78e8e.

**How it showed.** An editor closed its document and exclusively created a temporary file whose random name had no digit. The link was failing, and the creation or the next reopen was refused.

**Cause.** Such a name needs a lease. The mount waits for it without the directory's lock, so the wait counted as idle time.

**Fix.** The wait keeps the edit sessions of the documents that the client has closed in that directory. Other offices wait that much longer for them.

**Test.** `TestWaitForTheLeaseOfATemporaryNameKeepsTheEditSession`.
