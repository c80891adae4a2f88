# What the kernel may cache

The mount began with no caching of names or attributes, because a cached path can lead a write-open to a file that another office has replaced or moved.
Through SMB that was 11 times a bare disk for an open and 100 times for a listing (on a busy machine). Counting the edge's reads showed why: 37 for an open
and close at depth 7, and 8 for each listed entry. Samba walks a path one component at a time and calls `fstat` between, and `default_permissions` adds a
GETATTR for each directory.

## Names and attributes

| Option | Outcome |
|---|---|
| Long timeouts, and an invalidation for each change | Invalidating a name takes its directory's lock, which a `mkdir` can hold while it waits for the hub. The feed would stall behind it. Not built. |
| `FUSE_NOTIFY_INC_EPOCH`, which drops all names without a lock | Needs Linux 6.16, and with 40 offices something is always changing. Not built. |
| The mount records each directory's cached name and rechecks the chain before a change | Duplicates the file system's parent pointers. Not built. |
| **Hits for 100 ms, misses never** | Chosen. |

A stale file was already safe: an open checks the name and returns `ESTALE`, and the kernel walks the path again. A stale directory had one hole: the file
system takes a directory that is no longer at its name for somebody's working directory. A node now records until when the kernel may have its former name. A change or a
miss beneath it waits for that time, at most 0.5 s and only after another office's move, and then returns `ESTALE`. That allows 400 ms between a lookup and the kernel's receiving the reply;
a longer stall at that very moment is the remaining gap.

Each step by itself, for 20,000 entries; the first two rows are counts, and the times are medians of three on an idle machine:

| Change | Reads per entry | Listing | Reads per open | Read-only open and close |
|---|---|---|---|---|
| None | 8.1 | | 37 | |
| 100 ms, with READDIRPLUS | 1.0 | 2.42 s | 15 | 1.03 ms |
| Decoded catalog entries in an LRU | 1.0 | 2.18 s | | 0.91 ms |
| `smbd async dosmode` | | 1.59 s | | |
| Bare disk | | 0.35 to 0.40 s; 1.02 s with `async dosmode` | | 0.55 ms |

I expected more of the LRU, since decoding was 70% of the handlers' time. But the handlers are the smaller part of a request. What remains for each entry is
one GETXATTR for its DOS attributes, which the kernel never caches, at about 80 µs of two thread wake-ups; the bare disk needs 18 µs for the whole entry. `async dosmode`
overlaps those requests, at a cost in Samba that makes the bare disk 2.5 times slower. So the listing is within twice the bare disk's time only in the same
configuration. Storing DOS attributes in mode bits would remove the request, but loses creation times and the attributes of directories. A reader that spins instead of
sleeping would save one of the two wake-ups; it needs a request loop of our own and was not tried.

## File data

My first choice, no `AUTO_INVAL_DATA` and one invalidation when an open brought a new version, **returned wrong bytes**. An invalidation marks the size as
outdated but keeps it, and `read` then does not ask for it. A version that had shrunk from 112,960 to 50,000 bytes was read with trailing zeros. The fault
test found it. There were three more of that kind, all from something that remembered the old size:

| Who | Effect | Fix |
|---|---|---|
| `read` | Trailing zeros | `AUTO_INVAL_DATA`, which is cheap now that attributes are cached |
| `O_APPEND` | Writes at the old end | The mount takes the offset from the file system |
| Samba | It does not `fstat` after its open, so it has the old size and has checked the old ACL | `EAGAIN`; its retry costs 1 s, only when the open itself brought the version |

Write handles bypass the page cache. Dropping it at the open was not enough: another user's read refilled it, the file system never saw the writer's reads, and
took her for somebody who had not seen the version.

## Left as it is

A write-open costs 1.1 ms more than a read-only one, and misses the target of twice a bare disk. The standby must confirm it, which in the local cluster is a
TLS call through the link emulator's process. A large write takes 2.3 times as long when the disk is fast. Both filers write it to the one disk of the test machine, while
the same cores chunk, compress and upload it; the profile has no item above 15%.
