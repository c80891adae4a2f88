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

## The full hour

`leasefs-faults run --soak 61m --documents 30 --loss` now draws the faults itself, so the checker knows them, and samples each node every minute.
It ran once, on a 4-core virtual machine with MinIO, three offices, a 10 s term and a 200 MB cache: 739 faults, 27,491 saves, 94,888 reads, 2,364 new files and
684 directory moves. The build had the fixes up to bug 16 of `fault-test.md`. Medians over the nodes and minutes, in MB where not said:

| Minutes | Hub heap | Hub private | Hub goroutines | Hub descriptors | Filer heap | Filer private | Filer goroutines | Filer descriptors | Filer log, KB | Leases per office |
|---|---|---|---|---|---|---|---|---|---|---|
| 1–10 | 264 | 534 | 505 | 90 | 101 | 189 | 402 | 61 | 46 | 144 |
| 11–20 | 299 | 586 | 662 | 124 | 147 | 303 | 456 | 63 | 115 | 224 |
| 21–30 | 311 | 625 | 585 | 114 | 144 | 304 | 474 | 62 | 182 | 331 |
| 31–40 | 323 | 646 | 698 | 130 | 143 | 268 | 458 | 63 | 249 | 377 |
| 41–50 | 328 | 656 | 625 | 113 | 139 | 289 | 506 | 63 | 309 | 430 |
| 51–60 | 326 | 668 | 602 | 118 | 146 | 299 | 577 | 65 | 383 | 502 |

The filers' memory and descriptors are level after 20 minutes, and the hub's heap after 40. The hub's private memory still rose by 2% in the last ten minutes.
The filers' median of goroutines rose in the last 20 minutes, but their minima did not (164 to 394 in the first ten minutes, 178 to 462 in the last), so I take it for work in progress.

Two columns do not level off. Logs grow by 7 KB a minute with the faults. Leases grow by 7 a minute, which fits this workload's new files:
an office keeps the lease of a file that only it has written, up to 200,000 idle ones.

The checker reported 68 violations, and no lost save of an edited document. Three were bug 20. Four were stale misses, of which the three that it printed came from a paused
machine. The rest concern new files that the checker of that build could not find or attribute, the symptom of bug 19; for those that it did not
list at all, this run does not show that the conflict copy existed. With those fixes and the later speed changes, at `7ace5f3`, there was time
for only 12 minutes: 145 faults, 5,721 saves and no violation.

## Not run

The test of 100 and 400 pairs on one machine. The machine never had the capacity free. The largest cluster that I measured
had 21 offices; see idle-filer.md.

## What still grew after 38 minutes

The soak now keeps each minute's profiles. I grouped the live heap by the first frame of this project, and looked for a leak. No site that grew by more than 3 MB was one, except possibly
`callTable.runCall`, whose bound I did not check. The rest are caches that this load fills slowly.

| Mean MB at `8309b01` | Minute 20 | 40 | 60 | Bound |
|---|---|---|---|---|
| Hub, whole heap | 380 | 436 | 434 | |
| Pebble's cache and memtables | 83 | 103 | 101 | 256 MiB |
| Chunks read from packs | 69 | 71 | 75 | 128 MiB with uploaded ones |
| Pack indexes | 3 | 5 | 9 | 32 MiB |
| Raft entries | 27 | 34 | 38 | Compacted every 4 MiB of a group |
| `callTable.runCall` | 8 | 14 | 15 | |
| Filer, whole heap | 131 | 154 | 156 | |
| The cache of `bufferedkv` | 8 | 19 | 21 | 32 MiB |
| Pebble's cache and memtables | 12 | 14 | 16 | 64 MiB |

That run was `leasefs-faults run --soak 60m30s --documents 40 --mean-gap 15s` with four offices, on 8 cores that another cluster shared. Means over the nodes:

| Minutes | Hub heap | Hub private | Hub goroutines | Hub descriptors | Filer heap | Filer private | Filer goroutines | Filer descriptors | Filer log, kB | Leases per office |
|---|---|---|---|---|---|---|---|---|---|---|
| 1–10 | 298 | 540 | 735 | 129 | 101 | 188 | 418 | 219 | 62 | 178 |
| 11–20 | 367 | 718 | 634 | 116 | 127 | 243 | 430 | 223 | 178 | 281 |
| 21–30 | 375 | 722 | 706 | 120 | 137 | 266 | 436 | 242 | 307 | 344 |
| 31–40 | 421 | 833 | 715 | 129 | 147 | 286 | 424 | 223 | 435 | 377 |
| 41–50 | 421 | 834 | 765 | 134 | 147 | 293 | 466 | 231 | 560 | 557 |
| 51–60 | 443 | 857 | 711 | 149 | 156 | 299 | 479 | 231 | 681 | 664 |

Memory still rose by 3 to 6% in the last 20 minutes, so an hour does not fill the caches. I took a primary's 600 descriptors for a leak. They are `/proc/PID/comm` files of the client cache, at most 512.

Leases grow with the new files, and idle ones are returned above 200,000. Reading that code showed one real leak: the sweep looked at a deleted name only during one minute, so an outage
then kept its lease. Logs go to the systemd journal, which rotates them, and the audit log keeps 100 files of 100 MB.

A 40-minute soak of `a0a6348` had 921 faults and 26 violations, of three documents; see [their traces](real-fault-traces.md#other-findings).

The hour at `8309b01` had 1,419 faults and 33,856 saves, and **only a partial verdict**. Its final read fetches the conflict copies one at a time, and was stopped after 53 of the documents.
The other documents, the file sets and the new files have no final state, so the checker reports 5,386 violations for them that say nothing. In the 53, no save was lost and no copy lacked a cause.
The rules that need no final state found one violation: a user found `document007.xlsx` missing. It is not traced.
