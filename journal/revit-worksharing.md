# Revit worksharing across offices

In file-based worksharing, every user keeps the model's `.slog` open for writing, and takes short exclusive opens and byte-range locks on the
central file and on small files beside it. One office at a time may write a file, so the first office to open the log had the model. The sequence
comes from the vendor's documentation; Revit itself was not run. [The manual](../docs/shared-models.md) has the result.

Two shortcuts were rejected. A private log for each office would let the second office in, and then two offices would each believe that they
own an element between two lease moves. Merging appends would work for the log and for nothing else in the set, and a conflict copy of one member of the set is
useless.

## The lease moves between calls

**A log handle is a reader.** Giving up the lease under an open write handle would have touched edit sessions, branches and their recovery. Instead `vfs/sharing` returns a read-only handle,
and each write opens, saves and closes a write handle of its own. The one new rule in the core is that the node of such a handle *follows* later versions.
Redirecting the calls of a superseded node was the other option; it needed a case in every call that takes a node.

**Writes append.** The first idea was to track the bytes that each handle has read, and to append only if a write would cover others. But a client takes its offset from a size that the kernel may have cached,
so a read can pass that offset in between. Appending always would break a copy of the directory, which sets the size and writes blocks out of order. So a write stays in place only while one handle has written every byte.

**Holds are advice.** Edit sessions and the holders of byte-range locks already keep a lease, and a participant's read-only handle is one of the latter. `opens/participants` only makes a recall wait
instead of being refused, and stops new holds. The hub already queues the waiting offices in order. The turn first began with the recall, which arrives with the grant. At 250 ms it was over before the leases of the
members had arrived, and one user completed fewer than 3 operations in 150 s. It now begins with the first hold.

**One group, all or nothing.** The file sets of the log and of the hub are one stem in one directory, or one tree. A model is neither, so its members committed one by one, and after a lost lease the hub applied
those that no other office had changed: a model from one office with the owners of another. `Mutation.shared_set` joins the records in one group and orders the groups, and the hub applies nothing of a rejected one.
That seemed enough, because an office takes the leases of all existing members before it uses any. `shared_set_is_mixed_after_expiry` has five cases that still mixed two offices' work:

| Case | Remedy |
|---|---|
| A member created in the outage has no lease that the next holder could take. | The record has the fence of the set, and is sent without a fence once that is lost. |
| A user who had nothing to reject continued her synchronization after the outage. | A lost hold loses all handles of its client. |
| Renames and deletions took no hold. | They are checked like opens. |
| A full group was sealed, and committed beside an open writer. | Sealed groups wait too. |
| The model was opened before the log. | The open of a log makes holds of its client's write handles. |

**A waiver that lost data.** Each save over another user's version leaves a listed copy. Dropping the verdict for participants removed those, and also the copy of a version that a participant overwrote from an old buffer
(`overwrites/participant_replaces_unseen_version`). The verdict is back. A sound rule needs what SQLite has: a mark on the head that a participant wrote it, and a read of the set during the present hold.

## One whole copy

An office that went on through a 15 s term left 85 copies, one for each edit session of each member. Three ways to get one were considered.

| Way | Result |
|---|---|
| The filer writes the copy as new files. | Its catalog has the next holder's versions by then, and a request that is rejected in flight needs a second path. |
| Two `FileSet`s in a `DocumentTree` | Every borrow would be a transaction of two shards, and `Tower.dwg` would be copied too. |
| Each mutation describes its set (`SharedSet`), and the hub copies on rejection. | Chosen. An accepted commit costs about 100 bytes more for each mutation. |

The shard of the model chooses the stem, whether its own part or the link of the directory's copy comes first. Unchanged members are taken at the feed positions of the first lost change.
The copy's ID was first to be the fence, but an office can be rejected, commit again and lose the lease under one fence, and the second rejection would update a copy with outdated members.
So a record inherits the ID of the one before it in the log.

A group holds 2,048 changes. That alone would only move the cut, since a long outage fills any group, so one of 128 or more ends with the next hold that leaves no writer.

## Measurements

Twelve users in four offices at 30, 80, 150 and 250 ms, with pauses of at most 1 s, so all offices always wait for the lease. The model has 20 MB (`MODEL_MEGABYTES` changes that).
The machine's load average was 100 to 400, so the times only show the order of magnitude.

| | Median borrow | Median synchronization |
|---|---|---|
| Plain Samba, no delay | under 0.01 s | 0.07 s |
| leasefs, all offices contending | 5 to 9 s | 6 to 10 s |
| The same with 300 MB, one run | 5 to 8 s | 40 to 59 s, with the download of the others' changes |

In the office that has the lease, a borrow waits for no hub call (`TestParticipantsTakeTurnsWithoutRefusalsOrVisibleCopies`). A central Samba behind the same links was not measured.

## What remains

The built-in profile names no log, because of the first two.

- **Needless copies.** The listed ones are described above. One replay also left a visible copy of a version that its saver had read; a run that logged each verdict did not repeat it.
   A guess is that the late release of the client's previous handle counts as an open older version.
- **Members' leases.** Only an added set takes the leases of all members of its directory (`SetProfile.IsAdded`). A built-in shared set must too.
- **A lease move** takes, one after another: the recall with its commit, the grant, the feeds of all shards, the members' leases, and the contents. Samba then repeats an open that met an outdated node after 1 s.
   A grant that carries the members' leases and small contents would leave the first two. A synchronization's bytes could stream ahead to the offices that have the log open.
- **Handles that a failover has lost** keep the lease for a term, unless their user opens that file again.
- **Share modes of log handles** bind one office. The others would need to know which offices have participants.
- **One cut-off holder was refused** for a whole outage in `shared_model_in_outage`. That was before an open of the model itself took the members' leases, and before transient leases followed
   their set. Ten cuts with both did not repeat it, so the cause is not proven.
- The simulation has no shared set.

## The alternative: serve the model from one office

Not built. An office that is refused a name in a model's directory would open it *at the holder*, through the hub, and send reads, writes and
flushes there. There is still one lease, one fence and one log, so the promises hold as they stand.

- The lease must cover the model and its `_backup` directory as a unit, or its files end up at different holders.
- Share modes and byte-range locks live in each office's Samba and never reach the mount. Byte-range locks can be had with `posix locking = yes`. Share modes need
  a Samba module. The simpler way is to forward at the SMB level: a DFS referral for the model's directory to the holder's virtual IP, if offices can route to
  each other. The model stores its own UNC path, which a referral preserves.
- Every operation costs both offices' round trips, 60 to 500 ms. A synchronization of some hundreds of dependent requests would take tens of seconds, as it
  does with a central server. The lease should move to the office with most users when the model is idle.
- Forwarded handles must fail when the link drops. They cannot continue on a branch; Revit's local copy is what keeps that user's work.
