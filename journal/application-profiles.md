# Application profiles

## Problem

What leasefs knew about applications was in six packages: a table of companions, LibreOffice's owner file and its timeouts as constants, suffixes for Access, InDesign, SQLite and
editors inside conditions, and the file sets. An administrator could replace the table, but could add neither one application nor a file set. The documents said that a wrong guess
about a name cannot lose a save, and nothing tested that with other names than the built-in ones.

## Decision

Each application has one TOML file in `core/profile/builtin`. `core/namepattern` merges the built-in profiles, those of the hub and those of the filer into an immutable table,
which is replaced atomically when the hub's settings change.

The journals, the mutex extensions and `*.gdb` are data too, but only in built-in profiles. The hub's state machine reads them, so a replica that replayed its log with other values
would diverge. For the same reason the hub copies an added set as it copies any files with one stem. Lifting that needs the rules in each mutation.

### Changing lease keys while offices work

Each member keeps its own fence, so no rule gives one name two writers. The question was when the *set* becomes exclusive.

| Option | Verdict |
|---|---|
| Each shard stores the revision of the rules, and refuses the acquisitions of a filer with an older one | Not built. It does nothing about a cut-off office that already has a member. A backup whose shards have different revisions could refuse every filer. |
| Two phases: the set is in force once every office has acknowledged it, or has let its term pass | Not built. One cut-off office delays it for 37 minutes everywhere, and an acknowledgement must also wait for open edits and for the standby. |
| The holder of an added set has the leases of all its existing members | Chosen. It needs no new message, and holds if either of two offices has the profile. The profiles travel with the firm's settings. |

Built-in sets already took the leases of the members beside the key. An added set also takes those in its directory, 128 at a time, and refuses their recall while any member is in use.

A wrong guess: that a cut-off office may edit a member whose lease it has, as in a shapefile, since no other office can then have got them all. Two offices can each have a member from
before the profile, and both be cut off. `added_set_is_edited_in_two_offices` shows it. Now only the office with all leases begins an edit.

Edits that are open when the profile arrives continue, and an office that lacks it can still create a new member.

## What wrong profiles lost

`leasefs-sim --policy random` gives each filer its own wrong profile, and changes it during the run. Each row has 1,000 seeds from each of the five ranges.

| Policy | P1 or P5 | P2 | P3 | `lock-lost` | `torn` |
|---|---|---|---|---|---|
| Empty, before | 1 | 1 | 0 | 0 | 0 |
| Random, before | 13 | 1 | 2 | 2 | 25 |
| Empty, after | 0 | 0 | 0 | 0 | 0 |
| Random, after | 0 | 0 | 0 | 0 | 0 |
| Random, after, seeds that no fix had used | 0 | 0 | 0 | 0 | 1 |

The rows after the changes also have the three allowances below, and other changes have given each seed another schedule.

The empty policy's P2 failed under the built-in profiles too. Its P5 was not fixed: a save went through a handle that had followed a rename to `.bak`, and another user then deleted that file
unread, which leaves it only in the history; see [below](#a-save-that-follows-a-rename). The last `torn` is an incomplete owner file that the partner, with another profile, committed as a document. The version before it was kept.

| Cause | Change |
|---|---|
| With `{stem}.dwg` as a backup, `plan.dwg` is the backup of its own temporary file `plan.1f3a`. A version marked as a backup is replaced without a copy, because it has been judged under its document's name. This was most of the P1 and P5 failures. | A rename marks a backup only if its source is a document. The mark counts only while a successor has the former name, whatever the patterns say. A closed new file has no companion that is older than itself. |
| An existing owner file, or a user's own published temporary file, opened for writing without a lease and showed an outdated version. | An open that keeps committed bytes needs the lease. Only a companion that the user has written in the running edit opens without it, and only when the lease is out of reach. |
| Owner files are published without a flush, and have no protection against failed saves. That applied to a document beside the lingering edit session of its temporary file. | It applies only to a name that began as a companion, beside a document that is open or was there before. |
| A failover derived each role from the name again, so an open document lost its lock. | The edit session stores that it is a document. |

A first version made every file that is older than a new document no companion of it. `TestRandomOperations` then got a refusal for `plan.dwl` beside a new, open `plan.dwg`,
and an owner file that precedes its document, as LibreOffice's does, was refused in an outage.

Three outcomes of a wrong profile are by design, and the checks allow them under the random policy only. A version that was committed as a companion may be incomplete.
One that the hub did not apply is in the history without a fence. A new file under a temporary name may collide with another office's, as in an outage.

Without profiles, 182 saves in 1,000 seeds were refused, and 204 conflict copies had no fault as their cause. That is what the profiles are for.

## A save that follows a rename

The scenario `save_follows_renamed_file` has the calls of that P5 failure. It uses the built-in profiles and the backup `early.old`, which none describes. It was written from the description above, not from the seed's trace.

1. User 1 has the document open for writing.
2. User 3, in the same office, renames it to the backup.
3. User 1 saves. The document's name is absent and the new name matches no pattern, so `KeepUnderFormerName` makes no copy.
4. User 3 renames a new file to the document's name, and somebody deletes the backup unread.

One file server deletes the same save after the same calls, so this is [a limit](../docs/rules.md#limits), and the product is unchanged.

| Variant | The save of step 3 |
|---|---|
| Connected; an outage within the term, also with a failover; deletion by another office; both clients of one user | In the backup's history |
| The term expires, and another office changes the document | In a listed copy, or in the history if the backup's name lacks the document's stem |
| The term expires, and another office creates the backup's name | In a visible copy |
| The backup is in a directory that is made and removed in an outage | In a listed copy |
| The backup is `site.bak`, `site.xyz.prev` or `A1B2C3D4.tmp`; or step 3 follows the second rename | In a visible copy |

A copy for every save through a renamed handle would remove the dependence on names. It was not built: an ordinary rename of an open file would then make copies,
and a file that was moved to a private directory would leave its later contents in the former one. The simulation's P1 has no exception for this case, so a rare seed can still fail under `empty` or `random`.

## Changed tests

| Test | Change and reason |
|---|---|
| `TestListCompanions` | It ignores the order of the companions, which now follows the names of the profiles. |
| `TestEachContestedSaveUnderAnOwnerNameIsKept` | Its two saves after expiry truncate the file. An open that keeps the outdated bytes is refused now, which `TestNoProfileOpensAnOutdatedVersionAfterExpiry` asserts. |
