# An idle lease on a deleted table rejects an uncontested geodatabase

**Found by.** An independent check of recorded histories.

**How it showed.** Nobody else touched a geodatabase during an outage, yet the engineer's changes were only in a conflict copy. Another office had deleted a table before the outage.

**Cause.** A lease on an absent name contests a set, because its holder may be creating a member. Nothing recalled such a lease: the returning office recalls only the members that it knows. The hub guessed from fences instead, and hers was old.

**Fix.** Before it judges a set that was edited across a lost lease, the shard's leader recalls the other offices' leases on its absent names. Only a refusal or an unreachable holder then contests it. The state machine is unchanged.

**Test.** `idle_lease_rejects_geodatabase`.

**Cost.** One scan of the set's leases for each such commit, and one recall if there are any.
