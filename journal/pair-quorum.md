# The pair's quorum

## Problem

Two machines must keep acknowledging saves with the WAN down, and one machine must take over with the WAN up,
and never both at once. A two-node cluster has no majority, and its only witness, the hub, disappears exactly
when the office most needs to work. Three things made it hard:

- Both machines may give the epoch up during a LAN failure, with claims in flight whose outcome nobody knows,
  and must still resume together without the hub.
- A machine that serves alone keeps writing (catalog, failed saves), so "more writes" does not mean "newer".
- A disk may come back empty or old.

## Options

These were compared by reasoning; only the last was built.

**Raft with the hub as a third voter.** Gives the quorum for free, but the witness would need the log or a
special witness role, elections would run over a 250 ms link, and the bytes of saves do not fit in a log.

**(epoch, primary, in-sync set) at the hub, by compare-and-swap,** the starting design. Adding the standby to
the set needs the hub, so resuming without it needs a second mechanism that declares recorded takeovers void.
I tried to write that rule: "a takeover is void if the claimer's configuration is later than the takeover's
basis". It fails when the claimer had an empty disk: its basis is zero, so every real state looks later.

**Ranks and a floor (chosen).** Each machine stores one totally ordered rank with its records. A claim only
reserves an epoch and fences older ones. What makes a takeover real is the first update under that epoch, which
raises the floor, and the claimer fsyncs its new rank before it sends that. So either the claimer outranks its
partner at their next meeting, or the floor never moved. Nothing has to be voided, and no in-sync set is stored:
a standby is in sync because it holds a rank, which it receives only in the batch from which saves wait for it.

Two consequences that I had not planned:

- Losing the standby needs no new epoch. The holder raises its round and sends the first update. That saves a
  WAN round trip and the rereading of all leases. The epoch changes only with the tenure.
- The registry needs no clock. A machine watches the holder's revision stand still, then claims with that
  revision. A hub outage does not count, because only answered polls add to the time.

## Catch-up

Merging two diverged stores by key needs tombstones. Instead there are two paths: replay from a 32 MiB log in
memory if the standby's last batch is in the primary's history, else a snapshot into a second key range that
replaces the first atomically. The second range matters: wiping the standby first would leave acknowledged
saves on one disk for the whole copy. A snapshot of 1,000,000 records of 300 bytes between two Pebble stores in
one process took 7.0 s, and the slowest concurrent save 75 ms (32 shared cores, load average 160). Applying
110,000 such records a second without ever waiting overran the log and dropped the standby, as designed:
`Apply` may not block, so a bulk writer has to wait for durability now and then.

## Timers

From the fault to the next acknowledged save on real processes and mounts, three runs each, load average 150 to 210:

| Fault | 100 ms; 1 s timeout | 250 ms; 1 s timeout | 250 ms; 0.9 s timeout (chosen) |
|---|---|---|---|
| Primary killed | 1.17-1.21 s | 2.10-2.11 s | 2.06-2.12 s |
| Standby killed | 0.56-0.66 s | 1.36-1.39 s | 1.38-1.40 s |
| Primary paused | 2.11-2.13 s | 3.03-3.05 s | 2.93-2.94 s |
| Standby paused | 1.48-1.56 s | 2.33-2.34 s | 2.22-2.42 s |

After detection about six round trips remain: claim, open the lease sessions, confirm the write-open, upload,
and one or two updates. A stall of the primary under 1.2 s never causes a failover. Two offices and three hub
nodes on 2 cores, with 8 busy loops and continuous 100 MB and tiny saves, had no failover in 70 s.

Idle CPU time with a heartbeat of 150 ms against 300 ms, side by side at load average 150: primary 1.7% against
1.3% of a core, standby 0.70% against 0.58%. So the heartbeat is the smaller part, and the primary missed the
target of 1% on that machine with either. I chose 200 ms.

## Bugs found

My own random test passed at once, which proved less than I thought. The simulation of the whole system found these:

1. **An acknowledged save was lost with one old disk.** The rank was (epoch, round, resumption, position). A
   write-through primary came back from an image of the same round and resumed with its partner during an outage.
   The resumption lifted the rank above the floor, the registry took the pair for in sync, and deleted the saves
   that only it held. I had seen the same trap for rounds, and added the resumption field to fix it, but put it
   one field too early. Position now comes first. `BUG_RESUMPTION_BEFORE_POSITION` in the model shows the bug.
2. **The same machine used leases that it had surrendered after the image.** In write-through mode the hub does
   not store the lease table, so nobody in the office can check it. Such a pair now confirms no term until it has
   reached the registry.
3. **A silent overwrite.** A machine that served alone recorded which version a user had read, and the snapshot
   discarded that record. The primary now collects such records before it sends a snapshot.
4. **A restored disk took over as in sync,** because the floor lags by up to a second in paired mode, and by a
   whole outage. Treating every restart as a possibly old disk would be safe, but an ordinary power failure with one
   survivor would then lock the office out of its own files for a term. A copy by file is now recognized by its
   inode. A block-level rollback with no witness remains undetectable; the saves are salvaged later.
5. **Conflict copies without cause.** During a LAN cut, renewals recorded the standby's last clock reading from
   before the cut, which looked expired once the pair formed again. Old readings are now withheld.

The random test's only failures were its own. In 25 or more of 4,000 seeds its committer uploaded serially, more
slowly than its writers saved, and the backlog outlasted the wait. In 1 of 3,000 a primary was paused for 40 s
between the hub's acceptance of its first save and the answer, and the checker took it for the newer tenure.

## Can the tests fail?

I broke ten rules, one at a time. The package's tests caught seven; the 100 random schedules alone caught only four.
Acknowledging without the local fsync, using a claim after following, and giving the standby its rank early all
passed, and each now has a scenario that fails.

The first Promela model of leases had two symmetric offices and did not finish in 100 s; with one full office
and a rival on a perfect link it has 392,580 states. The pair model went from 15.8 to 2.7 million states (two
saves, two epochs) once variables that decide nothing were cleared. The largest bounds checked are two saves and
three epochs with an empty disk (27.9 million states), and one save and three epochs with an old disk (71.5 million).
