# SMB clients were not notified of some changes

**Found by.** An independent, model-run test of the clients.

**How it showed.** A watch missed a file that a program on the same filer created. A recursive watch missed another office's save in a directory that nobody in this office had looked up.

**Cause.** The filer announced only other offices' changes, and only where it knew the directory's path.

**Fix.** It announces the changes of local programs too, and asks the hub for an unknown path. Cost: at most two such requests a second from each office that serves SMB.
At first those changes reached watches that began after them, and `TestFeatures` failed. They are now delivered as soon as a client looks up their directory.

Beneath a directory that not everybody may search and list, names would reach [recursive watches of other users](watch-reveals-private-names.md). Omitting those changes also silenced the owner's watch, as an independent, model-run test showed.
So the filer announces them under a name that Samba cannot encode. Samba then answers `STATUS_NOTIFY_ENUM_DIR`, which has no path and makes the client list its directory again.
Cost: each recursive watch above that directory gets this answer too, in place of the names that were queued for it, and learns that something has changed.

**Test.** `local_change_sends_no_notification`, `group_directory_sends_no_notification`, `TestSubscriberLearnsOfEachChangeThatSambaHasNotMade`, `TestChangeBeneathARestrictedDirectoryIsPrivate`.
