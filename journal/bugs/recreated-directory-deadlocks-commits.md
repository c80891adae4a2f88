# A file that returned to a recreated directory never committed

**Found by.** An independent test of clients and connectors.

**How it showed.** In an outage a user moved a file out of a tree, removed the tree, made its top directory again and moved the file in. No later save of the file committed, also after a failover.

**Cause.** The `rmdir` waited for the group of the first move, and left it open. The second move joined that group, which then waited for the `mkdir`, and that for the `rmdir`.

**Fix.** An `rmdir` seals the groups that it waits for, each with the rest of its file set. Inside a document directory that would split a save, so there the next record of its name seals them.
In a stored log with such a cycle the `rmdir` goes first. The hub refuses it, the new directory merges with the old one, and the file commits.

**Cost.** After an upgrade with such a log, the removed subdirectories reappear empty.

**Test.** `recreated_directory_deadlocks_commits`, the scenario `recreated_directory_commits`, and `TestStoredCycleThroughARemovalDrains`.
