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
