# The manual's merge of the audit files dropped events after a rebuild

**Found by.** An independent, model-run test of the operator's tools.

**How it showed.** After a rebuild of the hub, dropping the duplicates of (`shard`, `index`, `ordinal`) removed 36 to 56 distinct events of 40 saves.

**Cause.** `index` is the Raft index, which starts again in a rebuilt shard. The files were complete, and the procedure was wrong.

**Fix.** The key includes `time`, which is part of the replicated command and so equal on all nodes. A new field would not have helped with existing files. The product is unchanged.

**Test.** `operator_tools/rebuild_repeats_audit_keys` checks that this key keeps each event exactly once.
