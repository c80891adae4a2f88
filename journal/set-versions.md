# One version for a file set

## Problem

A set's commit, conflict copy, resolution and restore should each be atomic. Five scripts showed where they were not:

- A `mkdir` in a contested `*.gdb` went into the original, and the office took it out when its branch ended. A failover or a resolution before that left it there (three scripts).
- A save of 1,100 files committed in two parts.
- `--keep copy` refused a copy in which a file had become a directory.

## Manifests: designed, not built

- A set's version is an immutable tree of entries in the object store: name, inode and content of each member, and a child manifest for each subdirectory. Chunks give it deduplication.
- The lease key's entry holds its hash. A commit uploads the changed manifests, and replaces that hash under the key's fence and base version: one mutation in one shard.
- A rejected commit is the ordinary conflict copy of one name. A resolution or restore writes an earlier or another hash.
- A filer expands manifests into its catalog, and replaces all members in one step when the hash changes. Lock files stay ordinary names beside them.
- The collector, `fsck`, backups and export follow manifests to chunks. The history of a member is a walk over the key's versions, and its file ID is stored in the manifest.
- A rename into or out of a set, and the rename of a directory to or from `*.gdb`, converts between names and a manifest in a transaction.
- Migration: once no old filer has a lease session, the hub takes each set's lease, writes its manifest, and replaces the names in one transaction. Their earlier versions stay under the old keys until they expire.

Every reader of the hub's names changes, and old filers can neither read nor commit a migrated set. So the code that reconstructs sets could be deleted only one release after the migration,
and until then both would run. No part of this is useful without the rest, so none was begun. It remains the only design here without a limit on the number of members.

## What was built

**A directory is a member of the branch.** With [one lease](set-leases.md) the office can decide a `mkdir` before it sends it: it asks for the set and waits for the feeds. If it gets the set and nothing has changed,
nobody can contest it any more. Otherwise the directory is stored in the branch, and the hub makes it in the copy alone. The original never has it, so the removal at the branch's end is gone,
with its list of directories and its search of the hub's conflicts: 246 lines deleted, 250 added. The hub needed no change.

**One commit holds 2,048 changes of a geodatabase.** That was 1,024 for a save or restore, and 128 for a resolution.
This moved the limit and did not remove it.
The first attempt was 4,096, as many as an office describes of a set. It met quadratic loops, of which the worst are fixed:

| At about 4,100 changes, CPU time in a test on a busy machine | Before | After |
|---|---|---|
| A rejected resolution: the hub read every head again for each mutation | did not end in 96 s | 31 s for the whole test, 8 s of it in the hub; outside a geodatabase the limit therefore stays 128 |
| A save in an outage that is rejected: the dispatcher asked for the set's activity once for each record, and each ended edit session listed all others | 26.5 s | 12.5 s |
| Four saves that are accepted: each record copied its group, and indexed it again | 18.2 s | 12.0 s |

A rejected commit of that size still took the shard about 2 s to apply, and the filer about as long under its mutex.

Slow links ended that attempt. The change feed delivers a commit in one response, and repeats a poll that is silent for 2, 4, 8 and 16 s. By the code, each repetition brings the whole response again; the log showed polls that timed out after 55 s.

| New files | Link | From the last write until `wait-committed` returns |
|---|---|---|
| 4,000 in commits of 1,024 | 1 Mbit/s | 7 s; most commits overlap the save |
| 4,000 in one commit, with 2 MB of contents | 2 Mbit/s | 42 s |
| 4,000 in one commit | 1 Mbit/s | no run saw it return; the longest waited 140 s |
| 2,040 in one commit | 1 Mbit/s | 39 s in three runs |

The first guess was the commit's timeout, which now grows with its mutations. The second was that late heartbeats made the office send the commit again; waiting through them changed nothing, and was dropped.
A higher limit needs a feed that does not repeat a response in transit, or manifests, whose entry is one hash.

**A larger save was several commits in one request**, until [staged saves](#staged-saves) replaced that. A second try of one larger commit, at 8,192 changes, took 136 s of CPU time in two tests, spread over many quadratic loops in the filer and the hub.
But a save does not need one log entry. It needs the hub to have all of it before any part takes effect, and the set's lease already keeps other writers out between the parts.
So a full group waits for the end of its save, the filer uploads the contents of all groups, and one request carries them as `continuations`. The hub node commits them in order, whether or not the office is still connected.
Each keeps its operation ID, so a repeated request or a failover needs nothing new. The node stops after a contested group, whose heads are unchanged. The cost is linear in the number of groups.

| New files, one run each on a busy machine | Link | Until `wait-committed` returns, before | Now |
|---|---|---|---|
| 10,000 | 20 Mbit/s | 5 s; all but the last commit overlap the save | 9 s |
| 4,000 | 1 Mbit/s | 28 s, after a save of 129 s | 66 s, after a save of 42 s |

`save_beyond_commit_limit_commits_in_parts` passes unchanged. A request must be bounded, so a limit remains, at 16 groups. The parts are not atomic for a reader without the lease, and the hub node keeps
them only in memory. Staging them in the log would survive that node's failure, but the collector would have to follow them. Groups of several directories are not chained, since each directory's start by themselves.

**A resolution replaces a file by a directory in one commit.** The hub always accepted a new directory over a file, and names in a directory of the same group. The resolution now sends both.

**It also replaces a directory by a file.** No commit can remove a directory, because its entries and those of its subdirectories may be in other shards. But its link is in the shard of the name.
So the commit gives the directory a conflict name there, deletes its files, and puts the file in its place. The command then removes the empty directory.
A hidden name would leave nothing to see after an interruption, but would also hide a late save in that directory.

## Costs and gaps

- A subdirectory that the editor has made on a branch cannot be removed until the branch ends, like the others.
- A `mkdir` on a branch after its copy has been resolved makes a copy with only that directory.
- A `mkdir` still reaches the original if a failed filer delivers it, if its parent is beyond the 64 directories that an office describes, or if only the hub finds the tree contested.
  It then stays there, empty. So do those that an office had recorded for removal when it was upgraded.
- `--keep copy` makes the copy's other new directories before its commit, and removes the original's after it. An interruption leaves those empty.
- A resolution that keeps the copy has two changes for each file, so it is atomic up to 1,024 files.

`refused_resolution_keeps_replaced_entries` demanded the refusal of a file over a directory. An open member now causes its refusal, and the copy must then be kept without any manual deletion.

## Faults between the parts

On the real programs, with one hub node, office0 saved 10,000 new files in five commits. The fault came as soon as a reader in office1 found the first file. Each row is one run on a busy machine.

| Fault | What office1 saw | Outcome |
|---|---|---|
| The link of office0 is cut | One part after another, for 3 s | Whole |
| Its primary is killed | The same, for 19 s | Whole |
| Both | The same, for 8 s | Whole |
| The hub is killed, and started after 6 s | 1 file during the outage, then one part after another | Whole |
| That, and office0 is cut off beyond its lease | 2,048 files, which it could edit | The original keeps that part; a conflict copy has all 10,000 |

No run lost a file or, in the histories sampled, committed one twice. `hub_failure_separates_large_save` repeats the last row; its fix is to stage the parts in the log.
The single file is no effect of the parts: a save of 2,000 files in one commit shows it too. The likely cause is that the reader's lookup brings its entry ahead of the change feed.

## Staged saves

The last row of that table, and the limits of 16 groups, one directory and 64 directories, all left another office with half a save.

| Option | Verdict |
|---|---|
| Mark the set at the first part, and roll it back from the history if the lease ends first | Not built. The filer would need least change, and uploads would overlap the save. But readers need the former state for the whole upload, also in directories that they have never listed, and the conflict copy must collect parts that were committed and then undone. |
| Keep the lease while a save is incomplete | Not built. A lost office would lock the set until an administrator acts. |
| One two-phase transaction over all parts | Not built. A name can be in several parts, so the hub would have to partition the save again, and give each group an outcome. |
| Stage the parts in the log of the lease key's shard, decide, and let its leader commit them | Chosen. Each part stays an ordinary group with its operation ID, so a failover or a lost response needs nothing new. |

The office uploads all contents, stages the parts, and sends `DecideSave`. The leader marks the directories, waits until the connected offices know the marks, commits the parts and clears the marks.
Readers wait at a mark. No lease is revoked beside one, so a later part cannot lose its fence, and the shards check the whole set only for the first.
A decided save holds back the next generation of the collector, and an undecided one is staged again after it. So the collector follows no new record.
A save in two shards is staged even if it is one group, because the feeds of two shards are not ordered: a load with faults found a reader with one directory new and one old.

The office then sends each part once more to get its outcome. That doubles the metadata on the link and adds two round trips, and delays only `wait-committed` and a hand-off.

What failed:

- At first the leader went on after a first part that changed nothing. After a failover that part had been committed by the earlier save, and the next part's description was outdated: its copy had one old table.
  Now such a save ends, and the office describes the set again.
- The deletions of a save followed in a second commit if somebody waited for it, because a deletion waits for a replacement. An awaited save now takes those of closed members along.
- An `rmdir` in mid-save waited for the deletions inside, and so committed the save so far. It is now logged under the set's lease. The first fix asked for the directory's lease, which an expired office still held.
- A save that was known to be contested was staged too, and its marks blocked readers for 14 s while the hub made the copy. It now goes to the copy directly.
- The replay of an abandoned log sent each directory by itself. It now sends a document in one request, or keeps it as a copy.

Garbage collection during a save has only been reasoned about.

### A part that can never commit

I thought that validation before staging excluded this. But the leader adds the directories of a tree to a part, each with its ancestors: 25 nested directories with 240 KB of attributes each exceed the 64 MiB of a log entry.
The leader repeated that part for ever, the set stayed locked, and the shard's collector could not advance.

Now a permanent error ends the save. For the first part that has no effect, and the office gets the error and isolates the records as for any invalid commit. A later part must take effect,
so it is sent again without its sets, which leaves what has already fitted in the log. A part that has an outcome counts as committed, although a later step has failed.
If a bare later part were refused too, the original would keep the earlier parts and the rest would become copies. No cause of that is known, and neither fallback for later parts has a test.

### Imports and resolutions

An import checked each directory of a geodatabase, and then committed them in turn in groups of 128. `import_commits_set_in_parts` killed it after 300 of 900 changes.
It now takes the set's lease and all members at once, and stages the parts. The separate check of each directory is gone. Files with one stem have no lease key that a reader could derive, so they get one commit of up to 2,048 changes.

Both need control version 6, and an import must not prevent the rollback of a hub. So it uses them only once the shards' logs have that version. Until then no office could wait at a mark either.

A resolution outside a geodatabase had kept the limit of 128 because a rejection is quadratic. It now has 2,048 too: a rejected one of that size took the shard about 2.5 s on a loaded machine, and is rare.
