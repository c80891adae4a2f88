# A directory that moves above expired leases

**Problem.** Names are keyed by directory ID, so uncommitted changes follow a moved directory. That is right for a save. But a user who renames a directory to keep its state
lost files to a cut-off office's deletions, and a set that was saved partly by handle and partly by path was mixed in both directories. Two independent tests showed it on the real program.

**Decision.** Each record stores the path by which its user reached the directory. If the edit may precede the reopening of an expired lease session, the filer compares that path with the hub's before it commits.
If another office has changed it, the request marks each deletion that is [no rename](bugs/discarded-deletion-is-not-listed.md), and each file set. The hub treats those as contested by its usual rules.
A set without a file from before the edit is not contested, and neither is a single file's save.

| Option | Why not |
|---|---|
| The move revokes the expired leases beneath it | It needs a write for each lease, in every shard. A group whose lease is revoked still takes effect whole if nobody has changed its names. |
| The filer watches the feed for the move | A commit can overtake the feed, a long outage can reset the catalog, and after a failover nothing knows a record's ancestors. |
| Compare the position of the directory's arrival with the outage | A later change of the directory's permissions hides the arrival, and a record has no position in its ancestors' shards. |
| Store a digest of the path | The catalog could then not answer, and each commit of a backlog would cost a round trip. |
| Mark the set's branch as kept in the filer | A single file would become a branch too, and refuse colleagues. It is used only for document directories, whose saves can need several requests. |

These were compared by reading the code, and only the chosen one was built.

**A wrong guess.** Recording the lost edit at the handle's close seemed enough, because a client that has an older version open already makes a visible copy. That rule looks only at files that have lost their names,
and a scenario with a second handle still replaced the other office's file.

**Cost.** The path's bytes in each record of the log. `plan.dwg` beside `plan.pdf` is a set, so its save becomes a copy instead of following the directory.

The first version [took several harmless cases for foreign moves](bugs/moved-directory-contests-wrong-changes.md).
