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
