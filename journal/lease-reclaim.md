# Reclaiming leases after a restore

## Problem

The simulation failed in about 1 seed of 7,000 after the hub was rebuilt from its archive, although its checks had been relaxed around
a restore (`hub-archive.md`). The five open seeds had three causes, fixed in `bbbf587`:

| Seeds | Cause |
|---|---|
| 35332 | A release's response came from the lost hub after the office had met the restored one. The office took the release for done, and was granted the old fence again. The earlier guess, a late grant, was wrong |
| 7885, 14677, 41839 | A late commit was applied under a new fence. A second restore then trusted its successor's old fence |
| 14236 | The lost hub had kept a replaced version as a conflict copy. The repeated commit was rejected, and made no copy |

Reading the relaxations showed more. Most of them excused one mechanism: a restore dropped every lease that the archive lacked, and gave no
term until all offices were back. With one office absent, `close` hung in every other office for up to 37 minutes.

## Options

| Option | Verdict |
|---|---|
| Answer a commit, and publish it on the feed, only once it is archived | Needs no exception at all, but puts a PUT on every hand-off. Not built |
| Move a lease only once its commits are archived | The same PUT on the contended hand-offs, and the last holder's commits can still be missing. Not built |
| Keep the leases on which office and archive agree (until `bbbf587`) | Fails the strict checks: as the mutation `no-reclaim`, within 121 seeds |
| **The office reclaims its leases, as after an NFS server's restart** (`e78274e`) | Chosen. It costs nothing until a restore |

An office's lease table is right unless the lost hub revoked something. A session is archived as expiring before it can lose a lease, so the
restored hub knows whose table to distrust: one that is older than the session's next generation. The end of a restore's wait is now
archived in the same way. A reclaimed lease is exclusive at once, so it gets a term during the wait.

The price is reads. A lookup during the wait could put an older version into the catalog under a valid lease, or answer "not found" for a
committed name. The hub therefore refuses them, and the office behaves as if cut off, which is a state that is already tested. Uncached
directories were readable during the wait before, and no longer are. Allowing them (`reads-during-restore-wait`) fails within 19 seeds.

## The relaxations

| Relaxation | What it hid | Now |
|---|---|---|
| Any restore is a cause for any conflict copy | Copies from dropped leases and the missing term; a session generation that restarted at 1 | Removed; see exceptions 1 and 2 |
| A save may fail while offices resend | Dropped leases; a directory that vanished with its maker; a path lookup that waited for the hub after the catalog reset until the edit session had ended | Removed |
| A file may be missing while offices resend | Stale misses | Removed; see exception 1 |
| No versions are compared in a run with a late office or a lost response | Write-opens that missed commits of offices that were on time | Per commit; see exception 1. A committed version must also be in the final history, which is a new check |
| A grant that the hub lacks counts as released | Nothing found | Only once the holder uses the new generation, or the lost hub's last term has passed |
| All installed epochs are forgotten | Nothing found | See exception 3 |
| No filer loses a disk around a restore | Nothing found | Only an unpaired one does not; see exception 4 |

The exceptions that remain:

1. **A commit may be rolled back** if it was not confirmed as archived and its office misses the wait. Only that office is sure to have
   it, and P4 bounds the wait. The same holds if no machine of the office recorded the outcome and the office no longer has the lease: nobody
   can then tell the commit from a stale one, which P2 must reject. The save itself must still survive. A file may be missing while its
   directory's creation is rolled back.
2. **A rejected group from before a restore keeps the version that it would have replaced unseen.** The hub cannot know whether the lost
   hub had applied it. Not keeping the version lost a save (14236).
3. **A shard may renew under an old epoch until the office has resynchronized,** and then takes that report's epoch. The newer epoch can be
   in the lost tail. The report needs two parties, and a term alone allows no write-open.
4. **An unpaired filer's disk is not lost together with the hub.** Those are the two copies that P1 promises.

Three changes to the checks concern any outage, and were only exposed by the longer ones of a restore. A recall counts from its arrival, not
from when it left the hub. A version that is already committed is no new head when another machine repeats it. A rename to a provisional name
is a cause for the conflict copy of the renamed save.

## What the strict checks found

Seeds from 1,000,000,000 on always enable the fault, and average three restores. Ordinary seeds average 0.33.

| Finding | Fix |
|---|---|
| **Lost saves:** a machine that took over from the hub's records inherited its partner's history, so the partner's unarchived commits looked known and were dropped when it rejoined | The pair keeps those records of both machines. A machine that was not in sync also holds its report until the partner is back or the wait ends |
| **Lost saves** (by reading): a salvage was forgotten before it was archived | It waits for the archive |
| **Lost file** (by reading): a restore dropped an expired session's leases under a prepared rename, so one shard would reject what the other accepted | A prepared group's fences are not checked again |
| Files of present offices had no path, because an absent office had made their directory | Each office resends the directories that its catalog has beyond the archived position |
| An office that made such a directory again took it for empty | The grant says that it has entries, and the office lists it |
| A commit that built on an absent office's waited until its own office was late too, and became a conflict copy | The wait does not end for an office that is resending. Its fence proves that the head is older, so the commit is rebased; the head is kept as a copy unless it is the same file |
| An office that missed one restore was trusted in the next, and changed a file under another's lease | Trust needs an outcome from after the last wait that it missed |
| Create, rename away and create again were resent in the wrong order, since both creations have the empty base | Such a group waits for all earlier feed positions |
| Records were ordered by two machines' wall clocks | By feed position |
| Conflict copies swapped names, or grew again under a colleague's lease | The office resends the names |
| A new name whose response was lost was missing until the retry | The office repeats frozen creations before it reports |
| A version that only the lost hub had outranked the head in a new grant | No lease is requested before the catalog reset |
| A late commit turned an archived directory lease into a name lease with a released fence | Doubtful leases are returned before anything is resent |

Each row has a directed test, which I saw fail without the fix. The regrown conflict copy is covered only by the simulation.

| Code | Seeds | Restores | Failed | Related to a restore |
|---|---|---|---|---|
| First design | 60,000 that enable the fault | | 24 | Most; some were errors of the new checks |
| `e78274e`, before its last rebase | 100,000 of those | | 16 | Most, as above |
| With feed order and resent names | The same | 298,217 | 7 | 1 bug and 6 errors of the checks, one of them not traced |
| With repeated creations | The same, and 0 to 99,999 | | 4 and 3 | 2 bugs and 3 errors of the checks |
| With those fixed | 1,000,100,000 to 1,000,199,999, less 12,500 whose result I did not read, and 0 to 99,999 | | 3 and 1 | 1 bug and 2 errors of the checks |
| `a73941c` and the last fixes | Both ranges in full | 299,487 and 33,488 | 1 and 2 | None: no hub is restored in those three |

New seeds and shifted schedules found something in every round but the last, so rarer faults probably remain.

## Wrong turns

- My first rule for a lost base was "the base is not in the history". The next save after a rejected one meets it too, and replaced another
  office's file. The office now names the head in its reclaim.
- A late office's resent directory met its maker's archived lease and was linked under a conflict name. A directory from before a restore now
  takes its name whenever that is free.
- Refusing the feed during the wait made each resent new name wait 3.5 s for acknowledgements that could not come. A whole-process test
  showed it; the simulation does not check durations. A trusted group now skips the barrier.
- Filers of the previous version send no position, and tied. With `9ecbe1b`'s filer code and checks against the new hub, 2 of 2,000 seeds
  failed before the fix and none after. The new filer against the old hub failed 1 of 2,000 with a missing file, which I did not trace.
