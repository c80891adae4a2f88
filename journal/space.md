# Usage, snapshots and quotas

An administrator could learn the size of a project only with `du` on the mount, which lists every directory over the WAN and shows no history.

## Usage

| Option | Outcome |
|---|---|
| Scan the heads and versions for each query | Rejected. It costs the number of versions. |
| A counter for each subtree | Not built. A directory's ancestors are in other shards, so each commit would be a transaction across them, or the sums would need a second, asynchronous protocol that survives moves and restores. |
| **A counter for each directory's own entries** | Chosen. It is in the shard of those entries, and changes in their log entry. A query adds up the subtree inside the hub, and reads two small records for each directory. |

Heads and versions are written in over ten places. Hooks in each would miss the next one, so a wrapper of the store notes the overwritten records, and the counters get the difference at the end of the entry.
A counter is then a function of the stored records, and every scenario of `hub/state` compares it with a full count after each entry.

The same function rebuilds the counters of formats 1 to 5. A cursor divides the records: a change before it is counted at once, and one after it by the rebuild.
The rebuild starts with the first command of control version 6, because an older replica would not write counters. It advances only in the leader's own entries, by 1,024 records each.

Adding the sizes of all versions would have doubled a project after one `chmod -R` or one rename. A version therefore counts only if the next number has other contents and is no rename.
A listed copy still counts besides the version that it preserves, since it is under another key and outlives that version. Bytes in the object store cannot be attributed to a directory, because chunks are shared.

The counters cost a commit about five more point reads and one write. Neither that nor a query on a tree of millions has been timed.

## Snapshots

Previous Versions and `restore --at` could already read any past second, so a snapshot only has to stop retention. It is a name, a directory ID and a time in the firm's settings.

| Option | Outcome |
|---|---|
| Mark each version, or each directory, at creation | Rejected. It is long work across shards that has to be resumable, and deletion has to undo it. |
| Keep every version that was a head at that time, anywhere | Rejected for files: one project's hold would keep the whole share. It is used for directories and deletions, which have no contents, and keeps the path to the snapshot. |
| **Decide when a version is about to be retired** | Chosen. The version stays if it was the head at the snapshot's time, and `hub/lineage` finds that its directory was then beneath the snapshot's. |

The present path would be wrong: a subdirectory that is moved out would lose its held files. A shard reads the settings after it has found its expired versions, and the hub sets the snapshot's time,
so neither a running round nor a filer's clock can remove a version of a new snapshot. Held versions are examined again in every round. That has not been timed with many snapshots.

The settings are one record, which limits the firm to about 2,000 snapshots. More would need a record for each, and an index by directory for the collector.

## Quotas

The settings hold a directory ID and a limit. The hub never checks a commit, so it cannot refuse an acknowledged save or a conflict copy. The filer refuses before the bytes are written,
in a wrapper of the core's calls. Without a quota that costs one atomic load. With any quota, a write takes the core's mutex once more and walks its ancestors.

| How an office knows the usage | Outcome |
|---|---|
| The hub stores sums in the settings every 10 s | The first design, not built. Each sum would be a Raft entry, a new revision for every filer's disk, and a race with each administrator's change. |
| The last sum plus the office's growth since | Not built. The office cannot tell which of its saves a sum has. A 600 MB save under a 1 GB quota counts twice for seconds, and the next write is refused wrongly. |
| The last sum plus the uncommitted records | Not built. A save that commits after the sum counts not at all, so a fast office passes any limit. |
| **A running estimate, clamped by each sum** | Chosen. The office samples its uncommitted growth before and after a sum. That gives a range, and only an estimate outside it moves. |

The estimate is exact while one office writes, and a charge that the wrapper misses, such as a restore, is corrected by the next sums. A record whose directory is not in memory widens the range.
The estimate is a record of the pair, so a failover in an outage loses at most 2 s of growth. Hub nodes read the sums on request, for all quotas together, and spend at most a twentieth of the time on that.
A quota on a root with millions of directories therefore follows other offices slowly. That has not been timed, and would need incremental sums.

A refused write fails its save like a full disk. Only returning the error would have let the following `close` make half a file the head.
Its conflict copy was first visible, so one oversized `cp` left a project full for everybody. So did each refused checkpoint of SQLite. The copy is now only listed, unless it has only appends, which a log's reader should find.
Creations are not refused, as first designed: they take no bytes, and a refused owner file makes a document read-only for the user who wants to shrink it.
An office notices an outage only after 5 s. So before it refuses the save of a document, it waits for the answer to a new heartbeat, which costs a refused call one round trip.
