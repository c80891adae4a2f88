# The SMB failover test rejected a correct recovery copy

**Found by.** A CI run of adb1b0fe with the race detector, at a load average of 300.

**How it showed.** `TestApplicationsWithFilerKilled` found a conflict copy with the writes of the interrupted save.

**Cause.** A race in the test. It assumed that each application repeats its save within 30 s of the failover. After that time the filer publishes the unsaved writes as a recovery copy, as docs/smb.md says. The logs show the copies 36 s and 33 s after the takeovers. With a delay of 32 s before the repeated save, ca78e8e0 fails in the same way.

**Fix.** If the repeated saves end 30 s or more after the kill, the test accepts one copy of a document that was being saved in place. It must have exactly the bytes of the interrupted state, and the document's ACL. The product is unchanged.

**Test.** With that delay inserted, steps 2 to 5 fail without the fix and pass with it.
