# Splitting the pair and the file store

## Problem

`pair.Machine` had 108 methods, and its views of the disk, the hub and the partner were plain structs that any method assigned. The stream's code wrote the
stored rank, the partner's retry delay and the primary term's log. In the file store, five parts held a pointer to the whole store and reached each other through it.
The packages had 3,432 and 3,986 lines, and pipelined saves would add to both.

## Options

| Option | Why not, or why |
|---|---|
| New receiver types that point back to the machine | It passes the size check and moves no state. Rejected on paper. |
| A mutex for each component | A change of second party must be atomic with the batch that records it, and with the end of the old stream. Rejected on paper. |
| Components that return events and never block, as in `edge/vfs` | The stream and write-through are sequences of calls, which would have to be rewritten as state machines. Their seeds would then prove nothing about the move. Rejected on paper. |
| **A package for each owner of state, under one shared mutex (chosen)** | The compiler keeps the fields apart. The stream has five upward calls and write-through four, each listed in a `Hooks` struct. |

The stored `PairState` has one writer, `localstore`, and the other packages see it through an interface of getters.
The file store's parts already had their own locks, so each only needed its dependencies named. Read-ahead got a mutex of its own in place of the file's.

## Result

The largest package has 1,281 lines in the pair, and 1,381 in the file store.

The simulator's digest covers the time and process of every step. It was equal before and after for 2,000 seeds of the whole system, 400 of each family,
and for 3,428 runs of the pair's own scenarios and random schedules. The five mutations of the pair are still caught, within 1,079 seeds.
The simulation does not run the file store, so that move rests on its tests.

I first compared hashes of the traces, and all 2,000 differed: protobuf's text format varies its spaces from one binary to the next.
