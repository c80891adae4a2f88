# Shards by directory ID

## Problem

One Raft group would be one arbiter and one apply loop for 50 million names. Whatever splits them must keep a save by
rename (delete `x`, rename `tmp` to `x`, write `x.bak`, with their fences) inside one log entry.

## Options

These were compared by reasoning; only the chosen one was built.

| Shard by | A save | A listing | A directory move | Load |
|---|---|---|---|---|
| Hash of the name | Several shards | All shards | Cheap | Even |
| Path range or subtree | One shard | One shard | Moves the subtree's data | A busy project is one shard, and needs splitting |
| Hash of the directory ID | One shard | One shard | Two names | Even, except for one very busy directory |

The shard count is fixed, and stored, so a node refuses to start with another. Sessions are per shard, so that no
shard depends on another's clock or availability; the edge batches their renewals in one message.

## The reverse index

Cycle checks and the paths in `locks` and `conflicts` need a directory's parent. Storing that in the directory's own
shard makes the lookup one call, and makes every `mkdir` a two-phase transaction. Storing it beside the name keeps
`mkdir` one entry, and makes each level of a lookup a call to all shards. Creations are common and those lookups are
rare and batched, so it is stored beside the name.

## A generation that passed without its directory

A new directory's ID is derived from its parent, name and a generation, and a `mkdir` whose generation has passed changes
nothing, because its directory was linked before. The first rule raised the generation whenever a directory left the
name. But if another directory is moved to the name and away again while a cut-off office creates its own there, that
generation passes without ever having been linked, and the office's files end up in a directory without a name. The
generation now rises only when the directory derived from it leaves.

## Storage

The leader keeps only sessions, waiters and the last megabyte of the feed in memory. The head is stored once, and moves
to the history when it is replaced. With 200,000 files of one chunk, each granted and committed, a node held 1,309 bytes
of keys and values per file and 783 bytes of compressed tables. That includes the file's lease, its outcome record, two
feed records and the uncompacted Raft log, so 50 million files need at most about 40 GB on a node that holds every shard.
The feed is capped at 256 MiB per shard. Outcomes and transaction decisions are never pruned.

## One shard against sixteen

`leasefs-bench morning-peak --offices 8 --opens 1500 --duration 30s --mean-size 200KB --up-flag=--shards=N`, which is the whole
firm's arrival rate, at `5a5657a`. The runs alternated on an otherwise idle 8-core machine that ran all 21 nodes.

| Milliseconds, each run | 1 shard | 16 shards |
|---|---|---|
| p99 open wait | 408, 395, 430 | 465, 571, 477 |
| p99 open wait, lease moves | 539, 529, 531 | 675, 738, 648 |
| p99 save time | 274, 229, 248 | 312, 455, 371 |

One shard was faster in every run, and so were its saves, which never reach the hub. So the difference is the machine's CPU: each
office keeps three long polls on every shard, and a busy feed returns them sixteen times as often. At 50 opens a second no shard is
near its limit, and sharding buys nothing. The default stays 16, because the count cannot be changed later and a tree of 50 million
files needs the smaller snapshots. One poll per office for all shards would remove the cost; it has not been built.

## One shard against sixteen on separate machines

`leasefs-bench grants` on five 8-core nodes, as in `hub-throughput.md`. The runs with one shard had 30,000 or 40,000 files instead of 100,000.

| Grants a second | 1 shard | 16 shards | 64 shards |
|---|---|---|---|
| At `9ecbe1b`, one run, other machines | 3,602 | 7,874 | 7,834 |
| At `81f90de` | 10,499, 10,978, 10,066 | 23,249, 22,045, 24,964 | Not measured |

One shard is limited by its single apply task: its leader used under half of its machine. It carries 200 times the firm's peak and twice the
headroom. With 16, the nodes' CPU is the limit. More shards cannot split the busiest directory, which has 13% of this traffic. The default stays 16, which
gives each of nine nodes a leader; the size of the tree decides whether more are needed.
