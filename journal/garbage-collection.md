# Collecting chunks that filers may reuse at any time

## Problem

There is no global chunk index. A filer reuses any chunk in its cache, however old, and a save may stay uncommitted through an outage of any length.
The plan was: condemn a pack in every shard's log, mark again, delete, and refuse a commit that names a condemned pack. Two things broke it.

- A commit carries only the root of its manifest. The packs beneath an index chunk are not in the log entry.
- A cached reference stays dangerous after the pack is gone, so "condemned" would have to be remembered for ever. With compaction under the same pack
  ID, it would have to be remembered per chunk.

## Who checks a manifest

These were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| The filer lists its packs, and shards keep tombstones | By estimate 55 million tombstones a year in each of 16 shards |
| The filer stamps each cached chunk with when it was last known to be live | Fetching a chunk does not show that it is live, and safety would rest on every filer's cache |
| The filer asks the hub before it reuses a chunk | A WAN round trip in each save, and a race until the commit |
| **The receiving hub node checks the manifest against the bucket** | Chosen |

The log then needs one number. A node verifies in a generation and stamps the command with it; a shard refuses an older stamp. The generation rises
when packs are condemned, and again when they are gone. The list of condemned packs is one object in the bucket.

A plain check reads every index chunk and every pack index. The verifier descends the new manifest together with the heads that the group replaces, and
skips what they share. For a manifest of 4,000 chunks in 40 packs, with each index chunk in its own pack:

| Commit | Reads of the bucket |
|---|---|
| Unchanged (a rename or `chmod`) | 0 |
| One chunk edited | 9 |
| A copy, which shares nothing with a head | 168 |

Before the first condemnation nothing can be missing, and nothing is checked. Benchmarks on a new cluster therefore do not include this cost, which is one
read of the heads and, for a small file, one read of the bucket.

## A collector that wakes up late

A bucket has no fencing. If a paused collector's successor decided differently and lifted the condemnation, the first could wake and delete a chunk that a
commit has since reused. So the decisions are objects written with create-if-absent, and a successor executes the existing plan before it starts another
round. A late collector only repeats finished deletions.

## Open readers and pending saves

"A grant pins its head" was not enough. An open file keeps reading the version that it opened, also after its own later saves have committed, after a
rename, and without any lease. Pinning all versions since the grant would pin everything, because leases stay with their last writer.

Each machine instead reports the bases of its open files and drafts, which its chunk store already counts. Between reports, time stands in for the list. A
version that leaves the history is first retained. It is released once every machine has either reported, with a current catalog, a grace period after
that, or last made contact a grace period before the version was committed. A machine that never returns thus pins one state of the tree, and not all
that follows. The two steps also protect a reader who opens an old version just before its retention ends.

Write-through records in the registry are verified like commits. The registry's log has no generation, so their contents are retained in shard 0 first,
which costs such a save one more Raft commit.

The fault test, with a retention of 5 s and a round every 2 s, lost nothing in 404 faults, but one read failed before the kernel retried it. The download
had begun before the file was opened, and downloads were shared by hash alone, so the likely cause is that the reader joined a prefetch of the same chunk
from a collected pack. Looking for it showed a second gap: an edit session without an open file serves its own head, which the chunk store does not
count. Those heads are now reported too.

## The mark

Two billion chunks (120 TB) would take over 16 GB as an exact set. A Bloom filter errs toward keeping, and a new seed in each round frees what the last one
kept. It cannot also record which subtrees were visited, because a false positive there would skip live chunks; that is a bounded exact set. The second
mark reads only the versions committed since the first.

The filter still grew with the bucket, inside a serving hub node: 186 MiB for the 125 million chunks of 10 TB, so 3 GB or more at 120 TB. These were compared by reasoning:

| Option | Verdict |
|---|---|
| Several marks in a round, each for a part of the packs | Each mark reads every manifest node again, so requests grow with the square of the size |
| Sort the references on disk | 24 GB of temporary files at 120 TB, on the disk that the Raft log needs |
| **Give up random parts of the packs above 1 GiB** | Chosen. Garbage in those waits for a later round |

At 100 GB of garbage a day, three more weekly rounds leave 2 TB in a bucket of 120. The pack indexes of the skipped parts are not read either.
Fed random chunks by itself, the set held all 64 parts in 762 MiB at 40 TB, and 42 parts in 1,004 MiB at 50 TB, with 1.5 GB resident. Each chunk took 3 µs on a busy machine.

## Not done

A refused commit uploads the whole file, not only the missing chunks. Operation outcomes and the records of deleted names are never pruned. No round has
been run on a large bucket.
