# Adding and removing hub nodes

## Problem

The hub must grow and shrink under load. Replacing a member that lost its disk already needed "add a learner, promote it,
remove the old one", so the question was only where the list of nodes lives.

## Options

| Option | Result |
|---|---|
| The list is in each configuration file; change it with a rolling restart | Built first, and passed a simulated test from 3 to 7 nodes and back. But every restart costs an election, leaders with different lists undo each other's moves, and filers never learn new addresses |
| The list is in a Raft group | A new node needs the list to find the group, and a filer needs it when it cannot reach the nodes that it knows. Not built |
| A versioned list that spreads with the certificate revocations | Chosen |

The list needs no consensus, because it has no authority. Each group's voters come from its own log; the list only says where
leaders should move them. Two concurrent edits are ordered by their encoding, and the loser's command fails. Leaders move nothing
while a reachable peer has another list.

Removal has two steps. A "leaving" node stays a peer until every group reports that its voters are where they belong. Dropping
it at once would turn a planned removal into a failure of one replica.

## Measured

`TestHubNodesAreReplacedUnderLoad` grows three nodes to six, kills one and removes the first three, while a filer creates files. In one
run, 168 creates had no failure and the longest took 1.1 s, about one election timeout. My first version of that test reported a longest
create of 46 ms, which was too good: its four directories were under directory leases, so the opens did not wait for the hub.

## On separate machines

`leasefs-bench grants --rate 3000 --commit-percent 10 --files 50000` ran while three 8-core nodes grew to nine, one every 8 s, and the first six
were then removed one after another. Each of the nine led one or two shards, and each of the last three five or six.

The first run had 535 wrong refusals. A node was revoked while offices still used it. They moved only once it had lost all its leaders, tried one
other node a second, and often found another removed one. After 3 s they looked unreachable. The test with one filer could not show this, since
nobody recalled its leases.

A leaving node now tells its offices to move and is revoked no sooner than 3 s later. An office on such a node tries five others a second.
Reading the code showed one more delay: a replica that had left a group ignored hints of a later leader until its own election timeout.

| | Failed or refused | Longest grant of a free name | Longest grant after a recall |
|---|---|---|---|
| Before, one run | 535 | 8.3 s | 9.1 s |
| After, three runs of 375,000 grants | 0, 0, 0 | 0.9, 0.7, 1.0 s | 3.9, 3.8, 3.5 s |

About 9,000 calls in each run, long polls included, ended with their connection and were repeated. I did not trace the slow recalls. They come in
steps of a second, which suggests that a recall goes to the poll of a closed connection and waits for its repetition.

## Left as it is

Offices stay on the node that they use when others are added.

Placement rotates the sorted names, which spreads leaders exactly but moves more replicas than consistent hashing would. A replica
that has moved away is not deleted: a member that forgets its log can give its vote to a lagging node that still has the old
configuration. Wiping the node is safe, because it then takes a new member ID.

## A large namespace: not reached

The goal was 50 million entries. Loading through leases and commits ran at about 1,500 entries a second on a machine with a load average of
200, and 50 million would need 70 GB on each of three nodes. With 100,000 entries and a 30 ms round trip (`test/scale`, one run):

| First write-open | p50 | p99 |
|---|---|---|
| 10,000 entries | 46 ms | 114 ms |
| 100,000 entries | 46 ms | 71 ms |
| A node is killed and restarts | 47 ms | 1,077 ms |
| A node is killed, wiped and refilled | 49 ms | 917 ms |

No open failed. The slow ones waited about one election timeout. A run with a million entries hit its 15-minute limit while still loading,
partly because a stray `du` walked its mount. Its nodes were then at 219 to 237 MB, no more than with 100,000.
