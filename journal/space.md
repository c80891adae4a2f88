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

They are not built. This design keeps the hub out of opens and saves:

1. The firm's settings hold a directory ID and a limit of current bytes. History does not count, because a user cannot free it.
2. One hub node adds up each limited subtree every 10 s, and stores the sums beside the limits. Filers poll them with the settings, and keep them on disk.
3. A wrapper of the filer's file system, like `edge/userblock`, knows the limited ancestors of a node. It adds the office's growth since the last sum, and answers `statfs` with the rest, which Samba reports as free space.
4. It refuses with `ENOSPC` a creation, a write beyond the size at the open, and a move into the directory. It never refuses `close`, `fsync` or a rename within the directory, and the hub never checks a commit.
   So no acknowledged save and no conflict copy is refused.
5. During an outage, a document with an edit session and that session's temporary files are exempt. The wrapper needs that fact from `edge/edits`, and it is the part with the most risk: a save by rename briefly needs the document's size twice.
6. Each office can use the whole remainder until the next sum, or throughout its outage. N cut-off offices can therefore exceed the limit by N times the space that was free at their last contact, plus the growth of their open documents.

Step 2 reads every directory of the subtree, so a quota on a root with millions of directories needs incremental sums first. A move of a directory into a limited one needs its sum from the hub.
