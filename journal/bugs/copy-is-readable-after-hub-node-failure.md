# A conflict copy is readable just after a hub node fails (open for slow elections)

**Found by.** An independent, model-run test of [the check at each open](copies-stay-readable-after-move.md).

**How it showed.** Just after one of three hub nodes died, an excluded user read a copy whose original was in a private directory.

**Cause.** The filer made one request, and took its immediate failure for an outage.

**Fix.** It repeats the request for up to 3 s while the shard counts as connected. The script then passed 8 of 8 runs, against 2 of 6 before.
An election that takes longer still counts as an outage.

**Test.** `copy_is_readable_after_hub_node_failure` stays an expected failure, because its result depends on the duration of the election.
