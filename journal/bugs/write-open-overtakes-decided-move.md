# A directory moved above a file that had just been opened for writing

**Found by.** An independent test of the [withheld commits](../archived-commits.md#a-commit-is-withheld-until-it-is-archived), which had introduced it.

**How it showed.** An office opened a file for writing while another office renamed its directory. Both calls succeeded, and the editor's save by path failed with `ENOENT`.

**Cause.** An office that has acknowledged a move's announcement can no longer veto it, so its write-opens ask the hub for the directory's name. That lookup waited for the decision,
and then got the previous head because the decision was not archived yet.

**Fix.** The lookup of a name that a directory has left also waits for the archive, and returns the new head.

**Cost.** One more PUT for those lookups. If the store fails between a move's two increments, that directory is unreachable until the store returns, as it already was after a move across shards.

**Tests.** The shard's scenario `directories/decided_move`, and `load/write_open_overtakes_decided_move`.
