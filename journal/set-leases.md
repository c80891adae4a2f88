# One lease for a file set

## Problem

Each member of a set had its own lease, so two offices could each change half of a shapefile or geodatabase without any fault, and an office could hand off
one member while another's save was still in its backlog (seed 2076000410). Byte-range locks and shared Revit models need one thing to hold.

## Decision

`namespace.GetLeaseKey` maps a path to the name whose lease covers it, from the table of profiles in `leasekey.go`. An office takes that lease before it changes any member,
refuses its recall while any member is in use, and commits all members before it hands it off. The members' own leases stay, as the fences that the hub checks.

| Option | Verdict |
|---|---|
| The hub checks every member under the set's fence, and members have no leases | Not built. The name of a `*.gdb`, its files and each subdirectory are in different shards, so every commit would be a transaction. Stored leases and the commands of old filers would need a second rule in the state machine. |
| A lease on a name that no file can have, as for `flock` | Not built. Every file can be a database, so every first write-open would take two leases. An old filer that edits `roads.shp` would not meet it. |
| A directory lease on the `*.gdb` | Not built. It covers the lock files of readers, who would fail while the holder is cut off. |
| The lease of the primary name: `roads.shp`, `x.gdb`, `model.rvt`, the database | Chosen. An ordinary file is its own key and pays nothing, and no stored format, message or hub code changes. |

For a shapefile the grant brings the free leases of the existing members, and the office recalls the others. So it holds all of them, whatever an old filer or a stored lease held,
and can edit every member in an outage. The grant of a `*.gdb` comes from its parent's shard, so the first change also waits until the feeds of all shards have passed it.

## What failed

- Locking the lease key with `nameLockCounts` hung `TestAnotherProgramOfTheUserDoesNotLoadAnOutdatedMember`: a locked name keeps its edit session, and the call waited for that session's branch to end. Sets have their own count.
- Asking for all eight names of a shapefile put absent names into the catalog, and from there into every branch: 11 records instead of 6.
- Giving up the leases of a geodatabase's members with the set left the next holder, and the former one on its return, without members to edit in an outage. They stay.
- A member on a branch kept its set from the office that resolves the conflict. It no longer counts.

## Costs and gaps

- Two offices cannot edit two members at once. Creating `roads.qix` takes the whole shapefile from the office that had it.
- By the code, the first write-open of a geodatabase in another office takes up to three exchanges in sequence instead of one: the set, the feeds and the member. This was not timed.
- In an outage the holder of a geodatabase can edit only the members whose own leases it has too.
- The members of a geodatabase or model are not recalled with its key, because they can be thousands. An old filer, and an edit that has outlasted the set's lease without losing its own,
  can therefore write one member while another office has the set. No name ever has two writers. In a geodatabase such an edit counts as having lost its lease, so the hub checks the whole set.
- Sets that an administrator adds follow [application-profiles.md](application-profiles.md).
- The files in `NAME_backup` share the lease of `NAME.rvt`, but do not commit with it.

It deleted `findUnfinishedMember`, `drainJournals` and `listWithCompanions`, about 45 lines, and added about 330. Seed 2076000410 was not replayed: any change of the code gives a seed another schedule.
`TestOpenMemberKeepsItsSetFromOtherOffices` and `TestHandOffOfOneMemberCommitsTheBacklogOfItsSet` cover its cause.

## Changed tests

| Test | Change and reason |
|---|---|
| `TestTreeThatNobodyContestedEndsWithItsOutage` | The colleague edited a second member while the first was open. He is now refused, and edits after the close. The expected tree is the same. |
| `TestDirectoriesBeyondTheLimitOfAnOfficeBelongToItsTree` | The colleague's edit in the set-up takes the set, so the editor takes it back before her outage. His idle lease on a member remains. |
| `expired_lease_of_deleted_member_rejects_set` | The same. It now uses a geodatabase, because the lease of a shapefile's deleted member returns with the set. |
