# A hub with 50 million entries

## Filling it

Three hub nodes of 6 cores and 24 GB, MinIO on a fourth machine, 16 shards, MTU 1,500. The calls that an import makes reached 6,600 entries a second, so 50 million
would take two hours. `leasefs-scale load` writes the sorted records into each stopped node instead, in under 5 minutes. That leaves no feed, no outcome records and a
database without compaction debt, so I also ran `fill` for 375 s on each version. The tree is seven levels deep, with 1.7 million directories and 120.8 TB of manifests.

## What broke, in order

| Finding | How I knew | Fix |
|---|---|---|
| A follower acknowledged entries faster than it applied them, and kept them in memory | During `fill` one node reached 2.2 GB and was growing, against 0.8 GB; 80% of its heap was decoded log entries | It delays acknowledgements above 1 MiB of backlog, so the leader's window bounds it. All three then stayed at 1.1 GB |
| The filer's catalog | See [catalog-fill.md](catalog-fill.md) | |
| A wiped node that already led some shards stalled opens while it received the others | Six 30-second windows had an open of 1.2 to 1.9 s | Pebble's options, below. The slowest open was then 0.67 s, where an undisturbed window has 0.53 to 0.58 |
| Every shard rewrote its archived snapshot after 2,000 increments | By calculation 18 GB every 67 minutes | One increment is allowed per 64 KiB of snapshot: about every 10 hours |
| An interrupted restore deleted a shard's keys in one log entry | By reading: 3 million keys in memory, in 16 shards at once | Entries of 1 MiB |
| `fsck` held every directory and every problem in memory | 1.8 GB after two thirds of the archive | Directories are on disk, and it stops at a million problems. It stayed under 0.9 GB through nine tenths of the archive (14 minutes), where I stopped it |
| The collector's filter grew with the bucket | See [garbage-collection.md](garbage-collection.md) | 1 GiB at most |

For the follower I first planned to drop appends. The leader would then probe, send a whole window of 16 MiB, and lose most of it again, on the connection that all
groups share. Delaying the acknowledgement wastes nothing.

Status, the console, `locks` and `conflicts` read sessions, leases and conflicts, never the names. `status` took 30 ms and the last two one round trip; the console was not run.

## Pebble's options

The hub had a filer's: a 64 MB cache that its memtables half filled, one compaction at a time, and a stop at two memtables or twelve levels in L0. It now has
256 MB, four memtables of 32 MB, two to four compactions and blocks of 16 KiB. They were changed together, except for the size on disk, which is the blocks alone.
That the stalls were Pebble's is an inference from their disappearance; the second run also had batched Raft messages. One run each:

| | Before | After |
|---|---|---|
| Bytes per entry of a refilled node | 422 | 389 |
| Refilling a wiped node | 13.5 minutes | 9.3 minutes |
| Peak memory while serving | 0.43 GB | 0.84 GB |
| `fill`, entries a second | 6,600 | 7,600 |

Without cgo the cache is on the Go heap, so it counts twice. zstd was not tried: without cgo Pebble makes a new decoder for each block.

## What held

| | |
|---|---|
| Restart of a killed node | Ready in 1 s. The kill costs the slowest open an election: 1.2 to 1.6 s |
| A new, empty filer | Serves after 2.0 to 2.4 s (4 runs), as with 100,000 entries |
| The archive | 18.4 GB, written in under 4 minutes |
| Restore to one node of 8 cores | 7.5 minutes, 1.3 GB of memory |

None of the 47,000 opens in these runs failed.

## Sizes

| | Per entry | 50 million | 250 million, on paper |
|---|---|---|---|
| Hub node with every shard | 389 B | 19.4 GB | 97 GB |
| Archive | 368 B | 18.4 GB | 92 GB |
| Filer's catalog | 430 B | 21.5 GB | 108 GB |
| Refilling a node; restoring one | | 9 and 8 minutes | 46 and 38 minutes |

`fill` left 1,050 bytes per entry at 2.8 million. The difference is the feed and the archive's ring of changed keys, which are capped per shard (256 MiB and 262,144 log entries,
by estimate 7 GB together for 16 shards), and tables that await compaction. The tree has no ACLs and one version of each file; a retained version costs about as much as an entry.

## Left

- While a shard must write a whole snapshot before any increment (its archive was deleted, or lags by 64 MB), everything that waits for the archive waits minutes. A new
  office could not register during the first snapshot. During an import, an outage of the object store of a few minutes is enough for that.
- No collection round and no complete `fsck` has run at this size, because the tree's chunks do not exist.
