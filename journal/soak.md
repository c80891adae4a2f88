# A soak with faults

## Problem

Leaks show only in a process that lives long, and the fault test kills each filer every few minutes. So this run used
the fault test's clients (`leasefs-faults run --mean-gap 10000h`) with faults that kill nothing, sent through `leasefs dev`:
link cuts, LAN cuts, and pauses of filers and hub nodes, of 1 to 15 s each. Pausing a primary still ends its tenure.

Three offices at 30 to 250 ms, three hub nodes, a 10 s term, a 200 MB cache; 279 faults, 27,886 saves and 64,605 reads
in 39 minutes, not the hour that I intended. The build was that of commit 870c368, before idle memory was released.
The load average was 100 to 800. The same nine processes ran throughout.

## Result

Means over the nodes; the heap is read after a collection.

| Minute | Hub heap | Hub private | Hub goroutines | Filer heap | Filer private | Filer goroutines | Filer descriptors | Filer log | Leases |
|---|---|---|---|---|---|---|---|---|---|
| 2 | 225 MB | 451 MB | 304 | 77 MB | 158 MB | 201 | 33 | 4 KB | 316 |
| 12 | 264 MB | 539 MB | 326 | 134 MB | 276 MB | 236 | 39 | 35 KB | 401 |
| 25 | 268 MB | 545 MB | 345 | 141 MB | 287 MB | 219 | 39 | 69 KB | 489 |
| 37 | 271 MB | 540 MB | 287 | 137 MB | 295 MB | 275 | 55 | 105 KB | 404 |

Memory levels off after about 12 minutes, once every filer has been a primary and made its compressors. I took a rising
maximum of goroutines (740) for a leak; they were chunk fetches in progress, and each standby returns to 158. Logs grow
with the number of faults, by about 3 KB a minute here.

The checker was not told of these faults, so most of its rules could not judge the run, and it reported 755 violations,
nearly all of the form "although the office was healthy". It found no lost acknowledged save and no corrupt read. Two
kinds looked independent of the faults:

- Six stale labels, of which I traced three to one event. A LibreOffice save closes its document for a moment. That save
  stalled for 3 s while a hub node was silent, another office got the lock and committed, and the stalled save then
  replaced that head, which was kept as a conflict copy.
- At least 27 conflict copies of a save that the head already includes. In each of the four that I sampled, an
  editor that holds no handle had read that save. After an outage such a read does not count as having seen it, so the
  copy is intended, and the checker allows it only when it knows of the outage.

## Not run

The test of 100 and 400 pairs on one machine. The machine never had the capacity free. The largest cluster that I measured
had 21 offices; see idle-filer.md.
