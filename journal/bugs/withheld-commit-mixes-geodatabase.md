# A withheld commit mixes a geodatabase that has subdirectories

**Found by.** An independent test of the [withheld commits](../archived-commits.md#a-commit-is-withheld-until-it-is-archived), which had introduced it.

**How it showed.** With the object store down, an office committed `x.gdb/index/a1`, and was cut off until its lease session expired. Another office opened `x.gdb/a2` for writing,
read the previous `index/a1`, and saved. When the store returned, both saves were current and no conflict was listed. With `ca4ebc32` the second office read the commit.

**Cause.** A withheld change precedes only leases in its own directory (`headsByDirectory` in `internal/hub/shard/withheld.go`). The lease of the set is on `x.gdb` in the parent directory, so it is granted.
The holder then waits for the feeds of all shards, but their positions omit withheld commits.

**Open.** The commit must precede the lease on its `DocumentRoot`, which can be in another shard. No fix has been tried.

**Test.** `load/withheld_commit_mixes_geodatabase`.
