# An unmount turned a file that had just been closed into a conflict copy

**Found by.** Failures of `TestForeignUnmountAndCorruptMetadata` on a loaded machine.

**How it showed.** After a successful `close`, `umount -l` and the filer's new mount, the file was missing. Its contents were in a conflict copy.

**Cause.** The kernel sends `RELEASE` after `close` has returned, and discards it if the connection ends first. The adapter [abandoned every remaining handle](forced-unmount-leaks-handles.md), which withdrew the acknowledged save.

**Fix.** A handle is released normally if its last flush has all its writes and would survive a failover as a version. As in a failover, the close of a duplicate descriptor counts as a save if no write has followed it.

**Test.** `TestForeignUnmountBeforeReleaseKeepsClosedFiles`.
