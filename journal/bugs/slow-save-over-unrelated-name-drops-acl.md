# A slow save over an unrelated name lost the ACL

**Found by.** The developer of [the previous fix](slow-save-over-existing-backup-drops-acl.md).

**How it showed.** A save moved `part.ipt` over `previous.ipt` and created it 6 s later. Everybody could read it.

**Cause.** A rename over a file counted as the end of a save unless the destination looked like a backup.

**Fix.** It now counts as such only if the source is named after the destination. The kept permissions apply to any file that the user has written last.

**Cost.** A program that saves several documents through one ordinary name can pass one's restriction to the next.

**Test.** `slow_save_over_unrelated_name_drops_acl`.
