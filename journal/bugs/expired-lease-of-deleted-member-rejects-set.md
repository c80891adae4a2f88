# An expired lease on a deleted member made a needless copy of a file set

**Found by.** An independent, model-run test of the operator's tools.

**How it showed.** After a long outage, an uncontested save of a shapefile or `*.gdb` became a visible copy. A member had been deleted before the outage, by an office that was cut off too, or in a lease session that was later abandoned.

**Cause.** Another holder's lease on an absent member contests a set, because that member may be in the making. Nothing recalls such a lease, and an expired one counted too.

**Fix.** An expired one does not. If its holder has created the member meanwhile, its own commit meets the changed set and becomes the copy. A connected office's idle lease still counts until it is returned, after about 2 minutes.

**Test.** `internal/hub/state/testdata/sets/expired_lease_on_absent_member`, `internal/hub/state/testdata/sets/abandoned_lease_on_absent_member`.
