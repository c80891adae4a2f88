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

## Left as it is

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
