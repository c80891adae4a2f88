# The seeded simulation

## Problem

The promises depend on how leases, the pair, the operation log and Raft interleave under faults. Whole-process tests run at
the speed of real timeouts and do not repeat. We needed millions of faults and an exact replay of each failure.

## Design

| Choice | Reason |
|---|---|
| Production code on coroutines (`iter.Pull`), not a model | A model finds design errors. Nearly every bug below was in a detail that a model would have left out |
| Not `testing/synctest` | Goroutine order still varies, and there is one clock, so no drift |
| Raft's election timer is replaced by our own | The library draws it from `crypto/rand`. The alternative, `SetGlobalRandom`, works only in tests that are not parallel |
| Checks use lineage, not expected states | Each save has unique bytes and a parent. "Every acknowledged save is an ancestor of something that survives" holds whatever is coalesced, renamed or copied |
| Each seed enables a subset of faults | With all enabled, offices are down too often to do anything |
| Some faults start at an acknowledgement | Random times seldom hit the milliseconds between two fsyncs |
| Finished coroutines are reused | Growing a new stack for each request would be the main cost of a task. Not measured separately |

A seed simulates about 45 s in about 0.13 s of CPU. The profile is flat: a fifth is garbage collection and a fifth protobuf.
For 40 seeds, `GOGC=400` took 5.9 s of CPU, `GOGC=1000` 5.3 s, and no collection below 128 MiB 4.7 s, which the workers use.

## Runs

| Commit | Seeds | Simulated hours | Failed |
|---|---|---|---|
| `7ad65fd` | 0 to 99,999 | 1,254 | 22 |
| `eb4b91e`, after the fixes for those | 300,000 to 311,999 | 151 | 1 |
| `1c369a8`, with a new fault that erases the whole hub | 0 to 99,999 | 1,260 | 120 |
| `5a5657a` | 0 to 99,999 | 1,292 | 11 |
| `cea53b4` | 0 to 19,999 and 30,000 to 49,999 | 517 | 7 |
| `8c1d471` | 200,000 to 403,999 | 2,675 | 7 |
| `cca2739`, with stricter checks around a restore | 0 to 149,999 | 1,973 | 4 |
| `011068d` | 0 to 99,999 | 1,318 | 0 |

The findings that are called open below were fixed later (`rare-simulation-findings.md`, `lease-reclaim.md`), and both surviving mutations are now
caught. Almost every run of this size found something new, and each change shifts the schedules, so one clean run does not show that none remain.

The first run had 2.2 million faults, 3.3 million acknowledged saves and 52,447 regrants after an expiry, and took 4 CPU hours. It was not
clean. Of its 22 failures, 13 traced to five bugs, or looked like them: the hang (4), the overwrite after a restart (3), a
refused reopen (3), the late release (2, one not traced), and the stale path (1). Seven were errors of the checks or the model (two of them not traced). Two LibreOffice saves, refused as in use
by another office, were not examined. The later failure is the accepted limit below, in a form that the checks do not excuse.

Of the 120 failures at `1c369a8`, 113 were in seeds that erase the hub; `hub-archive.md` has their fixes, and the checks that were
loosened around a restore. Two of the other seven were silent overwrites after the record of a first read was lost. One (a power
loss 4 ms after the read) is fixed. In the other the lone machine that held the record got an old disk, which no rule can repair.

The 11 at `5a5657a`; the first row's six pass at `cea53b4` (`seen-versions.md`), and the others are open:

| Seeds | Hub erased | Finding |
|---|---|---|
| 35574, 41813, 70475, 79546, 80768, 94826 | yes | A save of an editor without a handle is in no file and no conflict copy. In 80768, the only one traced, another office had replaced it just before the hub was erased and came back after the wait, so the head fell back to that save. Its author, who had read the other office's version, then saved over it. The rule for unseen versions protects only other people's, and hers stayed in the history. My first guess, that a resent commit makes no copy, was wrong. |
| 83670, 87058, 97706 | yes | A version that was resent late has a lower fence than the one before it. Not traced. |
| 30161 | no | A write-open through a directory that the office had created and not yet committed, after another office had moved the directory that it merges with. |
| 30268 | no | A write-open did not find a committed new name. Not traced; earlier reports of this form came from a machine that was cut off. |

Of the 7 at `cea53b4`, one is 30161. The other six passed before that commit and its parent, and all erase the hub. Neither commit touches
fences, so I infer that they only changed the schedules; the rate, 18 per 100,000 against 11, is too small a sample to tell.

| Seeds | Finding |
|---|---|
| 7885, 14677, 41839 | A lower fence after a higher one, as above. |
| 14236 | A save in no file and no conflict copy. Not traced. |
| 35332 | A write-open under an old fence, after three erasures within 5 s. Probably a late response to an acquire from before the last one. |
| 14784 | A write-open under an old fence, on a primary whose clock had frozen, while its standby was stalled and the link was cut. The erasures came later and may be irrelevant. |

At `ccc7f20`, 22 of the 24 mutations were caught, 16 of them within 25 seeds and all within 1,200. `release-before-durable` survived 3,000
seeds, and `standby-skips-fsync` was not caught in the same budget. Both need a crash within milliseconds together with a second
fault, and both had been reported as caught in the first run, whose catches are doubtful. The simulation is weak there.

At `55846bb0`, `grant-head-ignored` survived thousands of seeds. The checks had no hole: since `0484c4f5` a grant also brings its directory's changes, which include the head.
An assertion showed that the grant's head is newer only where the office's own log still has the change, or where the lease waits for the feed (1,000 seeds).
With both copies ignored, `P3` fails within 34 seeds, so the mutation now has both edits. The head stays in the grant, because it saves a lookup for a name that the catalog lacks.
Ignoring only the directory's changes survives 1,000 seeds, since no simulated program reads one file under another's lock; `TestReadsAfterAGrantSeeEarlierCommits` catches it.

## Bugs found

Each got a fix. "Rate" is the share of seeds that showed the bug when it was found; seeds themselves change with every commit.

| Kind | Bug | Rate |
|---|---|---|
| Lost data | A rejected group discarded the rename of `x` to `y`, but applied the new `x`, so the renamed file was nowhere | 1 in 3,000 |
| Lost data | A session's conflict copy held a file that was then renamed away; an unrelated new file under the old name overwrote the copy | 1 in 10,000 |
| Lost data | A filer returned with an old disk and resumed with its partner during an outage. Its rank then exceeded the registry's, which deleted the saves that it held | 1 in 6,000 |
| Silent overwrite | The record of what a user had read did not reach the standby before a takeover | 1 in 3,000 |
| Silent overwrite | With no such record, the read inside an AutoCAD save created one | 1 in 10,000 |
| Silent overwrite | She read through the lone machine of a split pair and saved through the other: three variants (after the rejoin, before it, after a restart) | 1 in 10,000 to 15,000 each |
| Silent overwrite | A restored disk passed as current while its partner was away | 1 in 8,000 |
| Two holders | A directory lease appeared to cover a conflict copy once another office had edited it | 1 in 600 |
| Wrong label | With a frozen clock on the primary, a reopen after expiry was not marked | 1 in 3,000 |
| Stale path | After a revival, a write-open passed through a directory that had been moved during the expiry | 1 in 65,000 |
| Torn head | A disconnected client's partial write was published by another handle's late release | 1 in 3,000 |
| Hang | `mkdir` spun for ever, holding the file system's mutex, on a name whose lease existed but was not valid | 1 in 20,000 |
| No progress | A recovery copy whose bytes were lost in a crash was retried for ever | 1 in 3,000 |
| Refused save | The lock was lost in mid-save: a pause of 100 ms after closing the temporary file, a call that blocked, a second user in the session, an unreachable ancestor's shard, a catalog reset | 1 in 20 at first |
| Needless copy | A stale reading of the standby's clock looked like an expiry after a LAN cut; any leftover temporary file made a read not count; so did a late release; an owner file became a recovery copy; one version got two copies | 1 in 1,500 to 10,000 |

Two of these were caused by the fix of another: the wrong label, and the stale clock reading. The simulation found none in the
Raft layer, which had passed 1,500 seeds of its own random test before.

## Wrong guesses

- I expected fences, margins and epochs to fail. They did not. The losses were in what happens after a rejection, and in the
  memory of what a user has seen, which is the only state that is acknowledged without being in two places.
- About a dozen reports were errors of the checks. Each became a stated exception, which is a weakening, so the mutations were run again
  afterwards. The main ones: another office may win the file between a finished save and the reopen; a lone machine may answer from an
  old catalog; a grant's response can be delayed inside the hub past the holder's next revival; and a second disk may be lost only after a salvage has finished.
- The first mutation run "caught" all 24, but the base still failed 1 seed in 700, and some catches were probably such failures, which the
  mutation had merely shifted. Without the epoch check, no check failed directly: the registry still fences a replaced machine's saves.
  It now has a check of its own.

## Accepted limit

A user reads or saves a version, then gets an older one, labeled as possibly stale, from the lone machine of a split pair, and
saves through the other machine. That machine knows her to have seen the newer version and keeps no conflict copy; the version stays in
history. The checks allow this.

## Random name operations at 2f11672

The first version of `TestRandomNameOperations` also compiles against 2f11672. There, 64 of its 600 seeds fail: 10 differ from a local disk, and 54 give two files one ID.
