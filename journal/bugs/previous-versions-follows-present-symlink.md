# Previous Versions follows the present target of a symlink

**Found by.** An independent, model-run test of clients.

**How it showed.** After `ln -sfn rev2 current`, an earlier `current/plan.dwg` had the contents of `rev2`.

**Cause.** Samba resolves the directories of a path in the present tree before it maps the path to `.snapshots`. Under `strace`, 4.17 reads the present symlink
and then asks for `rev2/.snapshots/TIME/plan.dwg`. 4.22 asks for `current/.snapshots/TIME/plan.dwg`, and the kernel follows the present symlink.

**Failed attempt.** With `shadow:snapdirseverywhere = no`, Samba uses only the root's `.snapshots`. The script then passed with 4.22 and still failed with 4.17.
It was not kept, because every directory would offer the times of the whole share.

With 4.17 the mount gets the same requests as for a read of the present symlink that is followed by a request for the earlier `rev2/plan.dwg`, whose right answer is the one that it gives.

**Fix.** [The mount refuses the request](../smb-deletions-and-previous-versions.md).

**Test.** `previous_versions_follows_present_symlink`.
