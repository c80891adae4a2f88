# The hub's archive

## Problem

The bucket held only contents. Losing most hub disks lost every name. The bucket had to become a complete copy, without losing an
acknowledged save and without slowing a hand-off.

## Who keeps a commit until it is archived

| Option | Hand-off | Verdict |
|---|---|---|
| The hub answers a commit after archiving it | One more PUT, tens of milliseconds on S3 | Simplest, but it is on the path that matters most. Not built |
| The same, except for commits that somebody awaits | Unchanged | Exactly the contended saves could be lost. Not built |
| **The office keeps the request and resends it** | 303.09 ms without the archive, 303.13 ms with it (simulated, 40 ms per PUT) | Chosen |

The request is small, because its chunks are in the bucket before it is sent. The office asks every 5 s which of its operation IDs a shard
lacks. That question needs no positions or generations, and is the same before and after a restore.

## What is archived

Log entries would tie a restore to the program version that wrote them, so the archive holds keys and values. A buffer of recent
writes in memory would force a full snapshot whenever a leader started without one. Instead each entry also writes its changed keys to a
ring inside the replicated state, which costs two more writes per entry. Any leader can then continue the archive, and repeated
changes of a key coalesce.

An empty group loads the archive through its own Raft log. No restore flag exists, because the dangerous case is the operator who does
not know: three empty disks would otherwise found an empty hub, whose collector would delete every pack.

With 100,000 files in 16 shards at a load average of 500, the archive was 21 MiB in 164 objects. From starting three empty nodes to the
first new commit took 7.8 s, and the export was identical to the source. `fsck` took 15 to 19 s. Each figure is from one run. A shard
loads 1 MiB per log entry, one at a time; a tree of millions of files has not been measured.

## Consistency between shards

Shards are archived independently, so one could have a transaction's decision while another lacked its prepare. A consistent cut
chosen at restore time would make "archived" depend on every other shard. Instead a prepare is archived before its vote, and a decision before
anybody learns it. The ordinary recovery of two-phase commit then handles every combination. Removing a directory went from 107 to
187 ms at a 100 ms round trip and 40 ms per PUT, and now needs the object store. A hand-off pays this only if the save moved a file between shards.

## Leases

`lease-reclaim.md` replaces this section's design and its relaxed checks.

Dropping every lease at a restore is simple, but it rejects each office's whole backlog, deletions included. So the first version kept the
archived table, gave no term until all offices had reconciled with it, and passed three whole-process tests on its first run.

Then the simulation got a fault that erases the whole hub. 23 of 400 seeds failed:

| Finding | Fix |
|---|---|
| An office adopted a lease that it had released in the lost tail, so a fence was used after a higher one (most of the 12 `P2` failures) | It keeps only the name leases that it also has, and returns the rest and all directory leases before it reports |
| By reasoning from that: a lost revocation leaves the old holder and the archive in agreement | A session is archived as expiring before it expires, and a restore drops its leases. Expiry now needs the object store |
| A rejected commit that had also become the head was resent as a plain salvage, and was no longer the head; or it got a new fence above its successors' | The office records under which fence each name changed, and the hub repeats that outcome |
| Two saves in 1,500 seeds ended up only in the history. A user read the rolled-back file, her own commit was then resent, and she saved over it. The rule for unseen versions protects only other people's | An office reads nothing from the hub until it has resent its commits, and keeps its catalog until the wait ends |
| A lone filer's disk and the hub were erased within 80 ms | None: those were both copies. The simulation no longer overlaps the two faults |

That left 0 failures in 1,500 seeds, which proved too few: a run of 100,000 failed 113 times with a restore in it. Forcing the fault into
every seed found the causes faster.

| Finding | Fix |
|---|---|
| The registry lost a pair's switch to write-through, and the stale standby took over | The first write-through update of a round waits for the archive |
| The registry lost a lone filer's stored records, while the filer went on reporting them as complete | A restore fences every epoch, so the filer stores them again |
| A returning machine brought unarchived commits, and nothing asked the hub about them | Each heartbeat looks for some |
| A late office's new commits, grants and the second half of a rejected rename overtook its resent commits; the rename then superseded the save | The hub refuses all of these until that office has resent |

The checks had to learn about restores. A restore is a cause for a conflict copy; a grant that the hub tells its holder it lacks counts as
released; a lost epoch is forgotten; a file may be missing and a save may fail while offices resend; and the versions in `P3` are not compared
if an office came late or a commit's response was lost. The failed saves, about 1 in 1,000 forced seeds and mostly LibreOffice's, were not each
analyzed. The checks for lost saves and for exclusive locks are unchanged. Each of three mutations (no resend, no wait, trusting archived
leases) was caught.

With the fault forced, 2 of 8,000 seeds (18,844 restores) still fail the check for lost saves, and both are documented limits. In one, a lone
filer's disk was rolled back and the hub was then erased while the object store was down, which destroyed both copies. In the other, a late
office's commit was rejected, so the version that it had replaced unseen stayed in the history instead of becoming a conflict copy.

One lost save had nothing to do with the archive: the operation log coalesced away a save whose file had been renamed. A restore only made
the rejection that exposes it more frequent.

## Garbage collection

The first hook made the collector wait for the archive just before it deletes. Reading the collector again showed two holes, neither
found by a test. It could mark while an office was absent, and pass the wait after that office had resent a commit that the mark lacked. And a
resent commit that names a condemned pack was told to upload bytes that the office no longer has. A round now also waits before it starts,
and resent commits skip that check.

## Wrong guess

Two restore tests hung in `leasefs export`, and the restored hub was the suspect. The export ends with `syncfs`, which on a busy shared disk took
seconds for a single file and evidently minutes at times. The tests now export to a tmpfs.
