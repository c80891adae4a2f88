# New names are announced before they exist

## Problem

A write-open that starts after a commit must see it. A stale hit in an office's catalog is harmless, because the grant
carries the head. A stale miss is not: the kernel's lookup does not say that an open follows, so the application gets
`ENOENT` without any request reaching the hub.

## Options

1. Ask the hub on every miss. Correct, but applications probe many absent paths, each at a round trip.
2. A read lease per directory, taken on a miss; a creation recalls it from its holders. Only interested offices take part,
   but the first miss in each directory is a round trip, the hub keeps state per directory and office, and a new leader
   has to recover it.
3. Announce the name on the feed, and commit once every other office has acknowledged that or has run out of the 3 s of
   freshness that its heartbeats grant. The state is one cursor per office. Chosen; 1 remains the edge's fallback while it
   is not fresh. 2 was not built.

## What it costs

In virtual time, with 100 ms round trips for both offices:

| Commit | Time | Log entries |
|---|---|---|
| Existing name | 101 ms | 1 |
| New name, announced by the commit (under a directory lease, or a companion) | 203 ms | 2 |
| New name, announced by its grant | 102 ms | 1 |
| New name, just after another office is cut off | 3.4 s | 2 |
| The next new name, with no other office fresh | 103 ms | 2 |

No user waits for these: a save is acknowledged by the pair. A hand-off does if its group creates a name.
Optional names are not announced by their grant, because a batch of 500 would wake every office for names that mostly stay unused.

The cost that grows is the fan-out. Each announcement answers the poll of every office on that shard, at most once per
round trip. Ordinary changes are coalesced for 20 ms, and the last megabyte of the feed is decoded once for all polls.
By calculation, 400 offices with creations in all 16 shards at all times would make 64,000 polls a second at 100 ms.
That is where option 2, or one poll for all shards, would win. The latter has since been built; see `feed-fan-out.md`.

## Details that mattered

- The leader does not know which names a commit creates: whether there is a conflict copy, and its name, are decided in
  the log entry. So the entry runs the commit as a trial. If it created a name whose announcement has not passed the
  position that the leader put in the command, it is undone and announces the name instead. Conflict copies and restored
  directories got the barrier without code of their own.
- Only freshness granted before the announcement counts. Waiting for an office's latest grant would let an office that
  renews but does not read the feed block creations for ever.
- An acknowledgement counts for one pair epoch. Otherwise a deposed primary acknowledges for its partner's catalog.
- A new leader assumes that every office has just been granted freshness. Other commits do not wait for that.
- The first version announced only absent names. Replacing a file with a directory in one group, or retargeting a symlink,
  also makes a stale catalog resolve a path wrongly, so those are announced too.

## The gain by itself

`bursts --probes 200` at 250 ms takes 0.02 s. With a build that asks the hub for each of those paths, which is option 1, it takes
50.5 s. Three runs each.
