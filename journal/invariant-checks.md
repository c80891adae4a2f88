# Checks of invariants

## Problem

The edge had two assertions. Several lost or stuck saves each broke a rule that only comments stated, and the checkers of the simulation and the fault test saw them late or not at all.

## Options

| Option | Result |
|---|---|
| Always check | Rejected. A search for cycles follows every append, and a panic ends all handles of an office. |
| A build tag alone | The tests would need a second run with it. |
| **The tags `invariants` and `race`** | Chosen, as in Pebble. CI already runs the scenarios and the simulation with the race detector. The fault test builds its program with `invariants`, and the regression scripts run the shipped one. |

## Checks

| Rule | Where | Limit |
|---|---|---|
| A record leaves the log by a rewrite only if it is that of a directory without records, and by an outcome only if its group is frozen | `edge/oplog` | It does not check what the hub keeps of a rejected group. |
| The groups' dependencies have no cycle | `edge/oplog`, after each append, merge and rewrite | Logs of up to 256 records |
| A refused call has neither made nor removed a name, nor changed a directory's permissions | `edge/vfs/locking` | Only calls during which no other call locks a name |
| A wait for commits ends with a refusal, or has a commit in flight within 3 minutes | `edge/outbox/ordering` | Only waits with a `StallProbe` |

## Planted bugs

| Bug | Check that fired |
|---|---|
| A removal drops the records in its directory | The rewrite's |
| An `rmdir` seals no group | The cycle's, at the append that closes it |
| The same, without that check | The wait's, in a later rename |
| A move that is not durable returns the quorum's error | The refusal's |

The check for a frozen group has not been seen to fire. The refusal's first fired for a failed rename that had put its empty destination back, which is correct and now exempt.
