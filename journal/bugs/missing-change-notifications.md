# SMB clients were not notified of some changes

**Found by.** An independent, model-run test of the clients.

**How it showed.** A watch missed a file that a program on the same filer created. A recursive watch missed another office's save in a directory that nobody in this office had looked up.

**Cause.** The filer announced only other offices' changes, and only where it knew the directory's path.

**Fix.** It announces the changes of local programs too, and asks the hub for an unknown path. Cost: at most two such requests a second from each office that serves SMB.
At first those changes reached watches that began after them, and `TestFeatures` failed. They are now delivered as soon as a client looks up their directory.

**Test.** `local_change_sends_no_notification`, `TestSubscriberLearnsOfEachChangeThatSambaHasNotMade`.

**Open.** Beneath a directory that not everybody may search, these changes are not announced, because recursive watches revealed private names. An independent, model-run test showed that this also silences the owner's watch. `group_directory_sends_no_notification` is expected to fail.
