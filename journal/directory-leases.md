# One directory lease covers old and new names

Those for bursts were [removed](bugs/outage-locks-unopened-files.md), and returned in [a narrower form](leases-ahead.md).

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

## Names that another office holds

The first version helped only with free names. `rm -r` of a 470-file tree in an office other than the one that had
copied it recalled every name separately, and had not finished after 30 s at a 100 ms round trip. Now a recall says
that its waiter is in a burst, and the holder releases all its idle leases in that directory in one message, so
the grant brings a directory lease without exclusions. Deleting 200 such files takes under 8 round trips
(`TestBurstsTakeRoundTripsPerBatch`). The 470-file tree still took 26 s on a loaded machine: each of its
directories costs three recalls before the burst is recognized, and a synchronous `rmdir`.

Reading the same tree in the other office with `diff -r` took 49 s, one round trip per file. Prefetching a
directory's small files once a program has opened three in a row brought that to 6.6 s.

## A second holder

The simulation found two offices holding one name (3 seeds in a few thousand). The hub wrote a conflict copy into a
directory under A's lease, B acquired the copy without a recall and edited it, and that cleared the entry's
conflict mark, which had been A's only reason not to treat the name as covered. A now records an exclusion when
it sees a conflict copy, and never covers an entry whose fence is above its directory lease's.

## The gain by itself

`bursts --copies 200 --parts 200` at 250 ms, three runs each on an 8-core machine, with a build that never asks for a directory lease:

| | Without | With |
|---|---|---|
| Copy in 200 files | 53.9-54.1 s | 1.1 s |
| Write-open and read 200 parts that another office holds | 52.3-52.5 s | 3.2 s |
