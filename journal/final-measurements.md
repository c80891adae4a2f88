# A collapsed peak, and the measurements around it

[Benchmarks](../docs/benchmarks.md) has the figures. This entry records what went wrong in taking them, and what they leave unknown.

## The ten-minute peak collapsed

[A later entry](ten-minute-peak.md) has the cause.

All tuning used one-minute runs with seed 11. The first and only ten-minute run (3f6ccda, SMB, seed 71, 30,000 write-opens, a 121 GB tree,
three 8-core hub nodes, MinIO over seven disks) had a p99 open wait of 70.3 s against an ideal of 0.443 s. The worst office's was 415 s.
Running it last was the mistake: there was no time for a second run.

The cause is not traced. The median wait was 58 ms, but that of first opens was 2.8 s, while the median link carried only 13 Mbit/s. The slowest opens were downloads of
15 to 40 MB that began in the first 80 s, before any failure, and took over ten minutes, with the downlink idle for about half of that. So large downloads starved while the hub
delivered less than the links could take. Write-opens from p98 to p99.5 spent, in seconds: stall 20.5, disk 16.5, queue 10.0, lease 9.6, slow start 6.7, transfer 1.5.
Of 43 GB downloaded, 10 GB were unused prefetch and overhead.

The run also failed its check, with 2 lost saves and 5 failed operations. The five are reports of operations still in progress three minutes after the end, which the figures omit.
Both lost saves are files with version 1 where the record expected 0, that is, newer than expected. They are probably saves of those omitted operations; I did not confirm that.
It found no double grant, stale write-open, wrong refusal or corrupt read.

| Guess | Evidence |
|---|---|
| The bucket's disks filled | No: they were 93% full. |
| The hub nodes' network was saturated | Possible. At an MTU of 1500 these machines send a few hundred Mbit/s, and each spent about 1,000 CPU seconds on it. Forty offices that prefetch can ask for 2 Gbit/s, and the hub does not rank one office's prefetch below another's awaited download. |
| The busiest office | It ran for five minutes without a standby. Not examined. |
| Another large run | It shared the physical network for four of the minutes. |

A one-minute run of b795b1f had collapsed in a similar way, to 14.9 s, when the benchmark's warm-up made all offices prefetch at once and saturated the hub's network.
Next: repeat with prefetch off and with five hub nodes. The run with ten times the opens was not made.

The one-minute figure fell from 1,189 ms (8c8fd0a) to 857 ms (cce3fdc), but part of that is the benchmark, which began to warm up the links in between.
That was seed 11, whose ideal is 421 ms; its p99 save was 817 ms. The manual has seed 31, which was not tuned to.
The 2,089 ms of fd041ae was measured through the mount and without that warm-up.

## Against the baseline

The comparison was first tried with 40 offices on one machine, at 44652bc. Seeding failed in two of three runs for both builds. The one valid pair gave
814 ms for 555144a and 670 ms for the candidate, with p99 saves of 172 and 922 ms and repeat opens of 64 and 172 ms. The published comparison therefore has 20 offices.
In both, saves and repeat opens are worse than at the baseline.

## Single runs disagree

| Scenario, on 8 cores | Earlier commits | 3cb6a61, on another machine |
|---|---|---|
| Repeat write-opens a second; one alone | 2,850; 1.3 ms | 1,600; 5.8 ms |
| Copying in a small file | 4.2 ms | 15 ms |
| Drain of 50,000 saves | 80% | 75% |
| p99 save in a shared directory | 0.7 to 3.7 s, and once 87 ms | 1.0 s |

I suspected a regression. Three alternating runs on that machine showed none: 44652bc made 2,303 write-opens a second (2,218-2,304) and 3cb6a61 3,385 (3,206-3,389),
and they copied in 140 and 158 small files a second. The slow run was the machine's first.

## Two cores lost a chmod

The test suite on two cores failed once: after `rsync -a`, an empty file had its temporary mode in both offices. The kernel sends a release after `close` has
returned. The release saved rsync's first attribute changes and waited for the standby; the `chmod` arrived meanwhile and was acknowledged as part of the next save.
The release then marked all changes as saved. It now saves again until no change has arrived, and `TestAttributeChangeDuringTheLastReleaseIsSaved` fails without that.
The audit and the last 100,000 seeds ran before this fix.

## The soak has no verdict

`leasefs-faults run --soak` ran 44652bc for 38 minutes, with four offices and 852 faults. Its last step listed the conflicts, found more than one page of 10,000, and
gave up before the record was checked. It now reads every page. Means over the nodes:

| Minute | Hub heap | Hub private | Hub goroutines | Filer heap | Filer private | Filer goroutines | Filer descriptors | Filer log |
|---|---|---|---|---|---|---|---|---|
| 2 | 208 MB | 379 MB | 741 | 105 MB | 196 MB | 452 | 133 | 25 kB |
| 12 | 370 MB | 805 MB | 615 | 133 MB | 292 MB | 366 | 251 | 127 kB |
| 25 | 400 MB | 850 MB | 844 | 141 MB | 301 MB | 482 | 281 | 267 kB |
| 37 | 413 MB | 883 MB | 732 | 164 MB | 320 MB | 516 | 287 | 411 kB |

Growth slows after 12 minutes, but memory was still rising at the end, so this run does not show that it levels off.
A six-minute soak of 3cb6a61 with the corrected check had 95 faults, 5,503 saves and no violation.

## What the correctness fixes cost

`morning-peak --smb --offices 16 --opens 900 --duration 40s --mean-size 2MB --users 50 --seed 20270109` on one machine with 32 cores. Each commit alternated with 2f11672, three times.
All 18 runs read every saved file back and exited with 0. The second series shared its host with other load, which fell from run to run.

| Milliseconds, each run | 2f11672 | e3d205a | 2f11672 | 55cbe1b | 2f11672 | 9e0ebc9 |
|---|---|---|---|---|---|---|
| p99 open wait | 533, 493, 518 | 534, 530, 522 | 1,024, 553, 527 | 857, 835, 515 | 528, 495, 521 | 510, 532, 507 |
| Median save | 45, 41, 41 | 55, 42, 39 | 211, 95, 39 | 153, 61, 42 | 47, 37, 40 | 49, 53, 47 |
| p99 save | 162, 145, 148 | 212, 140, 143 | 786, 379, 158 | 3,153, 1,205, 378 | 208, 144, 139 | 390, 464, 375 |

The open wait is unchanged within the noise. The p99 save is 2.4 to 4 times as long at 55cbe1b, and 2.7 times by the medians at 9e0ebc9. The likely cause is that each SMB write to a temporary file has become durable in between; that was not isolated.

## The ten-minute peak at e5dba0f

`busy-peak --smb --offices 10 --opens 7500 --mean-size 1MB --size 400MB --users 50 --outage 1s --victim filer,hub --seed 20270108 --up-flag=--cache-size=1500MiB`,
once, on one machine with 32 cores. It read back 4,224 saved files, with no lost save, double grant, stale write-open, wrong refusal or failed operation.
The p99 open wait was 905 ms, against an ideal of 378.

It still exited with 1, because office0 had one visible conflict copy. Its time is close to that of the filer's failure, which interrupted one edit session.
The run kept no logs, so the copy's cause is inferred. At ca78e8e, one failover interrupted 22 SMB edit sessions, one after each call of the benchmark's two kinds of save.
Only a save in place that had written and not yet flushed left a copy, 15 to 55 s later. That is the documented [recovery copy](../docs/mount.md#failed-saves), and it had the client's writes.
The benchmark now accepts one copy for each save in place that its failover has interrupted.

At the same commit, 6,000 simulation seeds from 920000000 passed.

## Seeds and real faults at ca78e8e

15 of 100,000 simulation seeds from 930000000 failed; [rare-failures.md](rare-failures.md) traces them. After their fixes, 15,000 seeds from 950000000 passed, a few commits before 5748cb9.

Two runs of `test/faults -offices 4 -faults 200 -mean-gap 20s`, seeds 3101 and 3106, injected 402 faults on a loaded machine. No save was lost, but both failed, with 2 and 42 violations.
Five saves were refused at their last reopen, and one user got an outdated version after a refused save. The other violations that were printed are of one document: a slow save's reopen got a new lease,
and its next save replaced a colleague's version, which became a visible copy. [Fixes](bugs/cut-off-reopen-misses-commit.md) followed, with directed tests. The long runs have not been repeated.
Each took 40 to 43 minutes, most of it to read the files back through the links.

## The morning peak at 189a38e

The command and method are those of [the earlier comparison](#what-the-correctness-fixes-cost). All six runs exited with 0.

| Each run | 2f11672 | 189a38e |
|---|---|---|
| p99 open wait, ms | 498, 503, 516 | 501, 526, 529 |
| Median save, ms | 37, 35, 37 | 46, 50, 47 |
| p99 save, ms | 143, 148, 159 | 381, 443, 397 |
| Slowest save, ms | 793, 663, 716 | 2,292, 2,246, 2,442 |
| CPU time, s | 820, 752, 772 | 860, 874, 888 |

## Real faults and seeds from e294ace9

`go test ./test/faults -v -timeout 1h -offices 4 -faults N -mean-gap 20s -seed S`, with N of 60 or 120, on 32 cores at a load average of 100 to 400 from other work.
The ten runs had 1,030 faults and 38,009 successful saves. None broke P1, P3, P4, P5, integrity or a file set. Six failed.

| Commit | Seed | Faults | Violations |
|---|---|---|---|
| e294ace9 | 3106 | 61 | None |
| e294ace9 | 3101 | 61 | A [refused reopen](bugs/long-absent-standby-refuses-leased-files.md) |
| 232d1abc | 3107 | 61 | The same |
| f912a2f1 | 3108 | 121 | [`O_EXCL` in two offices](bugs/exclusive-create-in-merging-directory.md); [failed final reads](bugs/queued-history-request-fails.md) |
| 33b5ba90 | 3109 | 121 | None |
| 0345cbcb | 3110 | 121 | `O_EXCL` again, before its fix; a needless visible copy |
| 7753396f | 3101 | 121 | None |
| 66659ac6 | 3111 | 121 | None |
| 82677b32 | 3106 | 121 | Two needless visible copies; a refused reopen |
| d099581d | 3112 | 121 | A needless visible copy |

The linked bugs are fixed. From 33b5ba90 on, the checker accepts the first one's remaining refusals. The four copies and the last refusal have [later fixes](rare-failures.md#open), which no long run has tested.
A run of 121 faults took 8 to 10 minutes, 25 to 38 minutes of CPU time and under 5 GB of disk. The faults took six of those minutes, now that the final state is read concurrently.

5 of 33,000 simulation seeds from 960000000 failed. The first 12,000 ran at e294ace9, and the others with the fixes above as they were made. [rare-failures.md](rare-failures.md#seeds-from-960000000) has them.

## Recorded histories at 58518ed0

An independent, model-run test wrote the recorder and the checker. They ran once with a new seed, through the mount and SMB, under overlapping faults of links, pairs, disks, the hub and the object store.
They do not cover clocks, packet loss, power loss, Windows clients or the scale of 40 offices.

No acknowledged contents were lost in 3,769 saves of shared documents, 6,553 modeled calls, 800 cases of two diverging offices, 582 saves of file sets and 1,517 directed checks.
Besides known issues, the checker reported 12 violations:

| Count | Violation | Reading of the record |
|---|---|---|
| 7 | A document was missing in one office | A failover in an outage stopped a save through a temporary directory between its renames. It was back after the reconnection. |
| 3 | A document was missing for its own user, for over a minute | That user's save had stopped between its renames, and further faults followed. |
| 1 | A version was only in a listed copy | The same user, who had loaded that version, then created the document again. |
| 1 | A write-open beyond the term | The document was named `x.tmp`. It was not traced. |

## Seeds, real faults and the morning peak with the code of 58518ed0

4 of 100,000 seeds from 980000000 failed, and none lost a save. None has had an attempt.

- 980013135 and 980020572 refuse a write-open in a LibreOffice save that a stalled standby has delayed, in an outage. Both fail at e294ace9 too.
- 980076717 and 980077176 make a needless visible copy. They are not traced. The second fails at e294ace9 too, and the first does not.

Another 22 exceeded the time limit while the run was suspended, and passed when repeated.

Five runs of `go test ./test/faults -offices 4 -faults 200 -mean-gap 20s`, with the seeds 4001 to 4005, ran at once at a load average of up to 360. They had 1,005 faults and 28,597 successful saves, and lost none.
Four passed. Seed 4003 failed with two needless visible copies, which are not traced: one held a save that the head already included, and one repeated another copy.

The morning peak has the command and method of [the earlier comparison](#what-the-correctness-fixes-cost). All six runs exited with 0.

| Each run | 2f11672 | 340bc2e |
|---|---|---|
| p99 open wait, ms | 529, 531, 499 | 524, 511, 506 |
| Median save, ms | 44, 46, 36 | 51, 48, 51 |
| p99 save, ms | 173, 206, 137 | 405, 375, 391 |
| Slowest save, ms | 953, 770, 704 | 2,497, 2,365, 2,513 |
| CPU time, s | 872, 836, 737 | 898, 874, 911 |

[The ten-minute peak](#the-ten-minute-peak-at-e5dba0f) ran once more with the same command, at first beside other tests. It finished its read-back with no lost save, double grant, stale write-open, wrong refusal, conflict copy or failed operation.
The p99 open wait was 1,019 ms, against an ideal of 378.
