# Keeping the disk out of the office-wide lock

## Problem

Every file operation takes one mutex, and under it the file system read Pebble and committed Pebble batches, the latter under the
pair's mutex too. A commit without `Sync` still blocks when Pebble stalls writes (4 MiB memtables, two of them), and a read blocks on
a block that is not cached. Either stopped every user of the office, and its heartbeats. A review found this by reading.

## Options

| Option | Why not, or why |
|---|---|
| Make every `Get` a blocking call that releases the mutex | About 40 predicates read the catalog, and each caller would have to check its conclusions again afterwards. |
| Keep the catalog in memory | It has up to 50 million entries of 389 bytes. |
| A lock per directory | Renames, the operation log and the lease table span directories, and a slow read would still block its directory. |
| **Buffer writes, cache rows, and load a row before taking the lock** | The protocol code does not change, and a forgotten preload costs time and never an answer. |

None of the first three was built.

## Decision

`kv/bufferedkv` sits between the pair and Pebble. `Apply` changes a B-tree in memory; the flusher's `Sync` passes all that has
accumulated to Pebble as one batch. The pair's state record, which every batch rewrites, now reaches the log once per fsync. Rows that
were read or written recently stay in memory, absent ones too. Name resolution and each hub response read their rows with the mutex
released. A listing is read entirely outside it. The exclusions of directory leases moved into memory.

`TestFileOperationsReadNoDiskUnderTheMutex` gives the file system a store that reports each first read made under the mutex. It found
two that reading had missed: the "is listed" marker at the start of a listing, and a scan of the unarchived commits on every heartbeat.

That left cache pins, the catalog fill's queue, the scan after a hub is rebuilt, and a row that was evicted between a lookup and a later call on its node.
ff9c3f0 moved them out in the same way. The walk of a pinned directory notes the names that the feed changes during its read, and reads those again.
A heartbeat had also scanned a shard's edit sessions after any change; it now visits the changed names and the closed ones.
The copy to a standby that is catching up reads its pages outside the pair's mutex, and sends the changes made meanwhile after each page.

A failover with 50,000 uncommitted saves then took 3.1 to 4.0 s in three runs, against 1.9 s for a0a6348. Each grant of a directory lease read and leased all its
uncommitted names, which held the mutex for up to a second in all. That code was old; presumably the first save had used to come before those grants. A large backlog
is now covered in the background (2f62c6e), and the failover took 2.1 and 2.2 s.

Still under a mutex, because each needs one consistent state:

| When | What is read |
|---|---|
| A primary term starts | All its records |
| A file set loses a lease | The catalog's entries of that set |
| A directory lease is given up | The entries of its uncommitted names that have no lease yet |
| The standby is lost | The keys of all uncommitted saves, and then the records that go to the hub |
| A standby returns | The primary's copies of the records that only the standby had |

## Reads during an outage

An uncached read waited 4 s for the download to stall, and the kernel repeated a failed read-ahead once, so 8 s. The first idea was to
use the file system's own "disconnected" state. That would be wrong: a hub without a quorum renews no lease but still serves chunks.
Downloads now fail at once when the control connection has had no node to talk to for those same 4 s.
