# A call in a shared model examines only its changed members

Each open in a model with 2,300 members took about 25 ms under the filer's mutex. A profile of two offices on simulated time showed four scans of all members in each call.

| Scan | Change |
|---|---|
| Twice for a rejected change: all leased names, sorted | Only names with records can be rejected, and their order does not matter. |
| For the members' leases, in an office without the directory lease: the whole catalog listing | That lease came only with a grant of the set, so the model's creator and a new primary never had it. They now ask for it in the background. |
| The same with that lease: all its exclusions. The hub recalls a limited number of names with one grant, and excludes the rest | Those that an earlier call has waited for are skipped. |
| Each append listed the sets of its group again, and the dispatcher indexed them | Only after a record has been removed, and only for a document directory. |

One run each on a loaded machine, at a round trip of 100 ms. The times are for the whole open, transfer and close, in one process with the hub.

| For each of 2,300 members | Before | After |
|---|---|---|
| Create, in the creator's office | 11.5 ms, and one round trip | 0.9 ms, and one round trip for all |
| Read there | 22.8 ms | 0.09 ms |
| Read in another office | 5.3 ms | 0.2 ms |
| Rewrite there | 13.5 ms | 1.4 ms |

What remains is linear in the uncommitted members: the check for a rejected change reads the catalog for each, about 0.5 ms for 1,000. The commit of 2,300 members takes 2.4 s of CPU time,
half of it because each member's set is described by a scan of its group of up to 2,048 records.
