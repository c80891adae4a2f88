# A failover just after an SMB close kept the file locked for a term

**Found by.** `leasefs-bench failover --victim filer,hub --smb`, as a wrong refusal in 1 of 12 runs.

**Cause.** The kernel sends the release after the close has returned, and the record of the edit session then reached the standby with the next fsync, about 5 ms later. A standby that took over before that restored the lock of an open file.

**Fix.** Samba's flush is always the last of its handle. It now stores the edit session without that handle, and waits for one round trip to the standby, without an fsync.
A new file does not wait, because a copy of a tree closes thousands; its release is sent to the standby at once, which leaves one LAN hop. Neither does a local program, whose flush may not be the last.

**Test.** `TestFailoverBetweenTheCloseAndTheReleaseOfAnSMBHandleKeepsNoLock`. 3,000 seeds passed with that call added to the closes of the simulation's SMB clients.
