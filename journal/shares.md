# Shares are paths in the firm's settings, and their directories cannot move

One share exported the whole tree, so a firm could not publish read-only standards or keep personnel files out of a site office.

| How Samba reaches a share's directory | Outcome |
|---|---|
| A bind mount for each share | Rejected. It would follow renames, but Samba names files by the share's root, so change notifications would not pass between two shares of one file. |
| A symlink with a generated name | Rejected. It would keep users' text out of `smb.conf`, but `shadow_copy2` compares the unresolved path with its mount point. |
| **The path itself** | Chosen. Paths with characters that `smb.conf` reads as syntax are refused. |

Samba resolves that path at each connection, and follows symlinks. A local user who could replace the directory by a link could export any directory of the host.
So the directories on the path cannot be renamed or removed, and each filer checks every 2 s that the path still leads to the stored directory IDs.

Samba goes on serving a share that only vanishes from its configuration, in each process that has used it. A removed name therefore stays as `available = no` until Samba restarts.
The filer sends the two messages of `smbcontrol` itself, as it does for lease breaks. The health check has a hidden share, because a firm's share can take the name of `smb.share`.

## Excluded offices

Refusing opens was not enough: a project's sweep, a pin of an ancestor and a reference list from another office each fetched the files. The catalog has no index from a directory to its parent,
so these tasks ask the node table, and then the hub, once for each directory in 10 minutes. An office that no share excludes checks only that a map is empty.

The hub cannot enforce the exclusion cheaply. It serves chunks by hash, and they are shared between directories. Filtering the change feed would need each directory's ancestors, which are in other shards.
