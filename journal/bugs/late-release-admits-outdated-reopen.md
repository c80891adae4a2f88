# A reopen under an expired lease sometimes got the outdated version

**Found by.** The project's CI, in `TestP5EditsUnderAnExpiredLeaseBecomeOneConflictCopy` on a loaded machine.

**How it showed.** A cut-off editor saved in place, closed its document and reopened it. The reopen succeeded although another office had committed. The cause comes from reading the code; the failure did not repeat.

**Cause.** A client that still has the document open may open it again. The kernel sends the release after `close(2)` has returned, so the closed handle could still count.

**Fix.** Such a write-open first waits for the release of handles that have just been flushed. Cost: up to 1 s for a program that has only closed a duplicate of its descriptor, while it is cut off beyond the term.

**Test.** `TestWriteOpenUnderAnExpiredLeaseIsRefusedOutsideASave`, in the case "before the release that follows a close".
