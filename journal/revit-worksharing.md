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
so a read can pass that offset in between. Appending always would break a copy of the directory, which sets the size and writes blocks out of order. So a write stays in place only while one office has written every byte,
and no other has replaced the log since the open. The first rule was one *handle*, which changed the behavior for a single office too.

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
(`overwrites/participant_replaces_unseen_version`). The rule now has what SQLite's has: a mark on the head that a participant wrote it, and a read of the set during a hold that is still open.
Before it, 92 of 300 simulated runs left a needless copy, and none did afterwards.

**Shared by default.** With these two rules, a model that one office uses behaves as any file set. The remaining risk was a program that keeps a member open for writing all day, and so delays
every commit of the set. A handle without a write for 10 minutes no longer does.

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

## What the simulation found

| Fault | Result | Remedy |
|---|---|---|
| A catalog reset | The office no longer saw the set's directory, and returned the set's lease as idle. | It keeps the lease while the directory is unknown. |
| A restored hub replaces fences. | Participants went on although their earlier changes would be rejected. The copy had wrong bases. | They fail as after a lost lease. Bases are found by their fences too. |
| Another office empties or replaces the log. | A write at the old offset left a gap of zeros. | It appends. |
| A group with fences from before and after a restore | One shard applied the primary while the other copied the members. | A group that cannot take effect whole is copied in all shards. |

## The lease move

A trace of one contended turn showed, one after another: two or three commits of the holder, the grant, the feeds of all shards, a lease for each of 60 members, the contents, and Samba's 1 s delay of a repeated open.
The table has one run for each row, with a model of 20 MB and 12 or 24 lone borrows, on a machine with a load average of 40 to 200. Times are the median / p99 in ms.
An ordinary file's lease moved with its commit in 445 / 745, and in 375 / 630 for the last row, which also has the release behind the commit.

| With | Borrow after another office's | All twelve users at once |
|---|---|---|
| A lease for each member | 1,846 / 2,866 | 5,830 / 12,650 |
| One directory lease, chained to the grant by the hub node | 1,461 / 2,718 | |
| One commit for each burst, and prefetch of changed members | 1,523 / 2,326 | |
| [Prompt retries](prompt-smb-retries.md) of Samba, also for read-opens | 557 / 924 | 2,781 / 4,323 |
| `released_fence` | 545 / 854 | 1,948 / 3,035 |
| Small members' bytes in the grant, and no lease move for the log's times | 384 / 593 | 1,365 / disk stalls of seconds |

Prompt retries alone gave 832 / 1,257 and 2,901 / 3,984.

- **The queue was fair, but an office could fall out of it.** A busy office asks again while its release is in flight. If the request arrived first, the hub repeated the old grant, and the office
  had to ask a third time, behind the others. The request now names the fence that it has released.
- **The directory lease** has a price: a cut-off holder locks all of `NAME_backup`, not only the members.
- **Samba sets a file's times 2 s after a write.** For the log that pulled the lease back to an office with nothing to do, and put a commit before its next burst.
- **Pushing the upload to the waiter** cannot replace the bytes in the grant: the notice and the grant arrive together, and the download still takes a round trip.
- **A synchronization's bytes** are prefetched at its commit by each office with a participant. Only an office that waits for the lease gets them during the upload. A notice for all participants was not built;
  it would matter only to one who synchronizes between the start of an upload and the end of its download.

## What remains

- **A synchronization directly after another office's** misses its target. The upload of the other's 15 MB alone takes 2.4 s of the 4.2 s; the rest was not traced.
- **Without the directory lease**, as in the office that has created the model, each open lists all members. That is slow with thousands. A cached result would have to end with any member's lease.
- **A contended borrow** waits for the turns of the other three offices, so it takes about three lease moves.
- **Handles that a failover has lost** keep the lease for a term, unless their user opens that file again.
- **Share modes of log handles** bind one office. The others would need to know which offices have participants.
- **Temporary files** are covered only inside `NAME_backup`. The name `Revit_temp` has no stem, so it does not say which model's set it would belong to.
- **One cut-off holder was refused** for a whole outage in `shared_model_in_outage`. That was before an open of the model itself took the members' leases, and before transient leases followed
   their set. Ten cuts with both did not repeat it, so the cause is not proven.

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
