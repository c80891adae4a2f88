# An append after a rename overwrote lines with zeros

**Found by.** An independent, model-run test of earlier fixes.

**How it showed.** Linux 6.12's SMB client renamed a file that had just grown, and appended to it. 984 bytes of a colleague became zeros.

**Cause.** [The guard](zero-fill-guard-regresses.md) took Samba's reads of attributes during the rename for reports of the size.

**Fix.** A rename counts as a change of attributes, so the earlier size applies for 1.5 s. The guard can refuse an open in that time.

**Test.** `linux_append_after_rename_zeroes_lines`.
