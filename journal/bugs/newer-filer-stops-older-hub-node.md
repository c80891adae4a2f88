# A filer that was upgraded too early stopped the older hub nodes

**Found by.** The [code review](../code-review.md), which expected the replicas to diverge.

**Cause.** They do not: each command has the control version of its request, and an older node stops at it. But an upgraded leader logged such a command while older nodes were running, so one early filer could take the hub's majority.

**Fix.** A shard's leader refuses an office whose version is above that of a running node, and names that node. It does so only until it has applied a command of that version.
After that the older node stops anyway, and its restarts would interrupt every office.

**Cost.** That office works as if its link were cut until the last hub node is upgraded or stopped. An older node that is down is not waited for, and stops when it returns.

**Test.** `TestNewerFilerWaitsForTheLastHubNode`.
