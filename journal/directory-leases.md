# One directory lease covers old and new names

## Problem

At a 100 ms round trip, one acquisition per name makes `cp -a` of 5,000 files take over eight minutes, and
`rm -r` or a 500-part assembly nearly a minute.

## Options

1. Two mechanisms: batches of grants for existing names, and a directory lease for names that do not exist.
   The second has a trap. Another office deletes an existing name under its own lease, the feed shows the name
   as absent, and the holder takes it for covered although the other office still holds it.
2. One lease on every name of the directory, except an exclusion list that starts with the names that others
   hold. Chosen: one mechanism, no trap, and no per-name work at the hub until a name is committed.

The cost of 2 is that another office's first open in that directory needs a recall, and that an office cut off
within 3 s of a burst blocks the whole directory until its term ends. Option 1 has the same cost for the names
that it grants.

## What counts as a burst

Counting acquisitions per directory in a time window would also fire at the morning peak, when different people
open files of a popular project, and would turn other offices' one-round-trip opens into recalls. A burst is
therefore three acquisitions, each starting within 100 ms of the previous grant, which only a program does.

## New directories

The directory lease lives in the new directory's shard, so it cannot ride on the `mkdir`'s own grant. Waiting for
it would cost a round trip per directory. Instead, names in a directory whose `mkdir` has not been sent are
provisional, and the committer takes the directory lease before it sends the `mkdir`. No other office can learn of
the directory before the lease covers its names, so exclusive creates stay exclusive.
