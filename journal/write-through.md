# Write-through mode

## Problem

Without a standby, an acknowledged save must still be in two places, so the hub has to store what the standby
would. Saves must resume within 3 s of the loss, although the office may have gigabytes of uncommitted saves on a
link that carries 6 MB a second. And the machine that returns later may have to continue from the hub's copy.

## Options

These were compared by reasoning; only the last was built.

**Acknowledge on commit.** No new storage, but temporary files and half-finished renames are never committed, and
a small save would wait for the group ahead of it.

**Ship the log in order.** The first new save waits for the whole backlog: 320 s behind one 2 GB file.

**Store the present state of each changed key, with the backlog's bytes later (chosen).** The backlog is on the
dead partner's disk too, so it is already in two places. Its records go up at once, marked as lacking their
bytes, so that a new save still finds the directory it depends on. Once all bytes have arrived the set is drained.
On simulated time at a 250 ms round trip, a save behind a backlog that takes 99 s to upload is acknowledged in
under 2 s, detection of the failure included. A draft that was not yet in two places does block later batches,
because the contract says that batches become durable in order.

## Mistakes caught before they were written

- Starting each write-through period by clearing the hub's records. After a restart, saves that only this disk
  and the hub hold would be on one disk until they were uploaded again. Each (epoch, round) now has its own set,
  and older sets go only when the new one is drained or the pair is in sync.
- Sending an update in parallel with the local fsync. The floor could then be one batch ahead of an honest disk
  after a power loss, or, if it reported the synced position, one batch behind an old disk. The update waits for
  the fsync, which costs little beside a WAN round trip.
- Trusting "drained" on any disk. The pair may have formed again during an outage and acknowledged more saves
  before one disk was lost. The flag names the disks that the holder knew.
- Salvaging every save record of a returning machine, because the hub ignores duplicates. It does, but a salvaged
  copy can overtake the primary's commit of the same save and turn it into a conflict copy. Each record carries
  the batch that wrote it, and only batches outside the primary's history are salvaged.

## Changed after the first version

Each wake-up sorted all keys of the backlog, and each failed update re-encoded all changed records, both under
the mutex that `Apply` needs. The backlog is now a queue, and after a failure only a heartbeat is tried. I found
both by reading, and did not measure them.

The registry's records refer to packs that no commit names yet. When garbage collection arrived, an update could be
refused for naming a condemned pack; its drafts are then uploaded again without reusing any pack.
