# Case-insensitive names under a case-sensitive kernel

The file system matches names without case. The kernel's name cache and Samba each assume otherwise, in different ways, so the mount answers
them differently. It knows Samba by the session ID of the calling thread, which costs one system call.

## Samba

Samba resolves case itself. With a case-insensitive LOOKUP, a case-only rename fails; with `case sensitive = yes`, so does `*.DWG`. It therefore gets
an exact LOOKUP, and asks for the stored spelling through the `glusterfs_fuse` module, as an extended attribute whose name contains the file's name.

An attribute's name has at most 255 bytes, of which the module's prefix takes 28. For a longer name the kernel refuses the call before the mount sees
it, and Samba fails the request, so no name above 227 bytes could be created. That is 113 Cyrillic or 75 Chinese characters. The module opens the directory just
before it asks, so after such a miss the mount fails that one open with `ENOTSUP`, and Samba scans the directory. My first version recognized the open by its lack
of `O_DIRECTORY` alone; the scan's own open lacks it too, and failed as well. The module refuses names of exactly 255 bytes by itself.

## Local programs

`rename("Plan.dwg", "PLAN.dwg")` looks up both names, finds one inode, and returns success without telling the file system.

| Option | Outcome |
|---|---|
| Exact LOOKUP for everybody | `plan.DWG` is not found, yet cannot be created. |
| A second kernel inode for each other spelling | The rename arrives, but page cache and locks are split, and `mv` still refuses because `st_ino` is equal. A different `st_ino` would let `cp Plan plan` truncate its source. |
| Guess from the previous LOOKUP of the thread | Wrong for `rename("Dir/a", "DIR/b")`, and for a `stat` before a rename. |
| **Read the system call and its paths from `/proc`** | Chosen. It runs only when the spelling differs. `mv` works, which it does not on vfat. It needs root. |

Since the kernel caches names for 100 ms, unlinking `GONE` would leave `Gone` visible for that long. Invalidating it needs the directory's lock, which the
unlink holds. An unlink or rename by another spelling therefore replies 200 ms late. Only the stored spelling is ever cached, so no other case arises.

## Which names are equal

The first folding was `ToLower(ToUpper(character))` after decomposition. It joins every character that has a case mapping, so `5µm.pdf` replaced `5μm.pdf`. The `$UpCase`
table that `mkntfs` writes, which is that of Windows 7 and later, turned out to follow a short rule: two 16-bit characters of Unicode 5.1 are equal if each is the other's simple case.
A test compares the checksum of that rule's table with the file's. I had expected three characters to change; there are about 500. The one that matters most is the final sigma, which ends many Greek
words. Samba's own table joins it with `Σ`, but Samba asks the mount for the stored spelling, so NTFS decides. The test that demanded `ΟΔΟΣ` = `οδος` now demands that they differ.

A key is the folded name, so stored keys had to change.

| Option | Outcome |
|---|---|
| Keep the old key, and use a second one after a collision | A key would no longer be a function of the name. About 150 calls compute one. |
| Fold by the age of the directory | Old directories would keep the bug. |
| Rename each file under its leases | The history would stay under a key that no spelling reaches, so Previous Versions and `restore` would lose it. |
| Switch when the last filer is upgraded | The folding would be mutable state in every filer. |
| **Move the records in the state machine** | Chosen. The first command of control version 6 starts it, since every replica is upgraded by then. Each log entry does a page, and the leader adds empty entries until it ends. |

A name moves with its versions, moves and conflicts, and its holder gets the new key's lease too. A moved manifest is also retained, because the collector's paged scan could
pass the new key before the move and reach the old one after it. An old filer's later creation under an old key moves in the same entry. If the new key is in use by then, the file
stays, and takes the old key's letters as its spelling.

Costs: between the first and the last filer's upgrade, old filers list these names and cannot open them, and their uncommitted saves become conflict copies. A file that was renamed
*from* such a name has its earlier versions only under that name. While a large shard migrates, an upgraded filer does not find the names that have not moved yet.
