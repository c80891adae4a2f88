# How a hub node finds out that its disk is old or empty

## Problem

Raft assumes that a member never forgets a vote or an acknowledged entry. With three nodes, let L and X commit an
entry while Y lags. L dies and X returns from a backup. X and Y are a majority, elect a leader, and the entry is
gone. The library does not help: it panics on a heartbeat beyond its log if the old leader is alive, and notices
nothing if it is not, which is the dangerous case.

An empty disk is the easy half. An old disk looks, from the inside, exactly like a restart.

## Options

These were compared by reasoning through cases, not by measurement. The cases are now tests in
`internal/hub/multiraft/identity_test.go`.

| Option | Result |
|---|---|
| The leader compares a follower's log with its match index | Needs the old leader alive, with its memory. Misses the case above |
| Every restart takes a new member ID | Cannot restart a majority at once: nobody is left to add the learners |
| A boot counter that peers remember | Misses an image taken during the last run, which is what a VM snapshot is |
| An fsync counter that peers remember; vote after a majority has answered | Y may have been down since before the image, and then has no evidence |
| The same, but wait for all peers | Safe. With one node dead, restarting a second stops the hub until the first is repaired |
| The same, but wait for all peers or for one that was in contact up to this disk's counter | Chosen |

The counter advances by the time spent in contact with any peer, and an idle node still fsyncs twice a second. So
"my counter is within 3 s of what you saw" means "you were listening when this disk was last written". If the disk
were an image, that peer would have gone on to see higher counters. Counting only time in contact matters: a node
that was isolated before it restarted would otherwise have no current witness.

A node that finds a higher counter erases its replicas and takes a new ID. Leaders remove the old ID, add the new
one as a learner, and promote it when it has caught up. The same steps move replicas when the node list changes.

## What remains

One case is undecidable: the image was taken within 3 s of the moment at which Y lost contact, and L is down. X and
Y then hold exactly the disks that they would hold after a power cut of all three, when the hub must come up without
L. "Stop Y, then copy X's directory" is a natural thing for an operator to do, so it is not a coincidence to be
waved away. A restored file copy therefore gets the strict rule: the store's fingerprint is the inode number and
change time of a file that is never written. Only a block-level image from that moment goes undetected, and only
until L answers.

The price is availability in one sequence: Y is down for a while, then L and X stop, and only X and Y return. X has
the only reachable copy and nobody can vouch for it, so the hub waits for L. `--trust-disk` ends the wait when L is
lost for good.

## Creating the cluster

A wiped node must not create a second cluster. The first node by name creates one only when every node reports that
it has none, and the genesis record fixes the founding member IDs. All nodes must be up once. Starting with the
first node as the only voter and adding the others would have been shorter, but it acknowledges commits with one copy.

Two lost disks out of three leave no quorum, and the hub stays down rather than guess. A hub of two nodes cannot
replace a member for the same reason.
