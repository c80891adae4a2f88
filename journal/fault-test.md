# The fault test, and what it found

## Problem

The whole-process tests of each promise passed at their first run. They inject one fault at a chosen moment,
with one user per file. Nothing showed whether the promises hold when faults overlap and many users share a
directory.

## Design

Every save has an ID and a parent, and its bytes are a function of the ID. A reader can therefore name and
verify any version, and "not lost" becomes "an ancestor of the head or of a conflict copy". The checker sees
only system calls, labels and the final tree.

| Option | Outcome |
|---|---|
| A linearizability checker on a register per file | Not built. The file is not linearizable by design: read-only opens may be old, and expired sessions fork. |
| Check the hub's history and fencing numbers | Not built. It would trust the component under test, and garbage collection removes that history. |
| Rules over the tree of saves | Chosen. A save counts as committed once another office has read it. |

Clients arrive on a schedule, so a paused filer does not stop the load on its successor, and 5% pick their
machine at random, as after a missed failover. Each editor has its own UID through `setfsuid`; with one UID, back-to-back
opens merge into one edit session, which would have hidden bugs 4 and 7.

The first run, 21 faults in 3 offices, found nothing. The next, 142 faults in two clusters of 5 offices,
reported 121 violations. Most of the bugs need load rather than faults.

## Bugs

| | Symptom | Cause | Fix |
|---|---|---|---|
| 1 | A write-open read the file plus trailing zeros (50,000 bytes became 112,960), about once in 200 opens, with no fault | The open brought a smaller version into the same inode. The kernel kept the old size, and a read-ahead past the end seems to have answered first and masked the short read | The kernel revalidates the size, and write handles use direct I/O |
| 2 | Dozens of conflict copies of versions that the user had read | Another user's read refilled the page cache between her open and her read, so the filer never saw her read | Direct I/O on write handles |
| 3 | A committed save was replaced with no copy: the only lost save | An edit session ended while LibreOffice had the document closed in mid-save. With no record of what she had read (bug 2 is my inference), nothing was preserved | Operations that are steps of a save sustain the session; bug 2's fix |
| 4 | Users who had closed a file reopened a stale branch for 40 s, also after the link was back | Membership in a shared edit session never lapsed | Each member expires separately |
| 5 | A document was missing in every office for good | The primary died between the two renames of a save, the client never retried, and the first rename committed when the session ended | An interrupted save is undone |
| 6 | Another office found the document missing for a second | A save took 6 s during an election, and its first rename committed alone. Probably its temporary file had been published for lasting 2 s | The temporary file is held while its user has a session there |
| 7 | As 4, after a failover | A recovered session never expired its members, and colleagues' edits kept it alive | Recovery is per user |
| 8 | An open file's save was refused, or displaced another office's commit into a conflict copy, about once in 2,000 saves | The kernel locks a directory for each create, unlink and rename. A colleague's operation that waited on the WAN stalled her next step where the filer could not see it, and her session's delay ran out | The delay does not run while another operation holds the directory |
| 9 | As 5, without a failover | The first rename was applied, then failed with `EROFS` for lack of a quorum | That also counts as an interruption |
| 10 | LibreOffice's save of a file with an unusual extension lost its lock | Its owner file was a companion only for listed extensions | It is one for all |

The directed tests found two more. A machine that was alone labeled files as current while its partner could
have been committing. Write-through mode had no back-pressure: a write of 64 MiB returned with 28 KB uploaded.

## My wrong guesses

- I blamed bug 8 on blocking lookups, and proposed that any blocked call sustain its user's sessions. Those
  lookups do not block. Recording each step's duration showed the session ending during an unlink that should
  have sustained it, so the call had not reached the filer yet.
- I reported refused deletions of `x.bak` as a bug. The workload had saved `.xlsx` files in AutoCAD's style,
  and there the backup is an ordinary name. I kept the mixed workload, which found bug 10, and exempted that step.
- I suspected a third cause of false conflict copies. My script had counted the documents of handleless editors.

## Changes to the checker after a failed run

The workload, the faults and the seeds stayed as they were. These rules changed:

| Change | Reason |
|---|---|
| Stricter: an open file's save may not be refused | Bug 8 showed only in the error counts. |
| Stricter: a failed save excuses a missing document only in its own office, and never in the final state | It would have excused bug 9. |
| Looser: a copy is accepted if a handleless editor modified that version after an outage of its office, or saved without having seen it | The design counts only write-opens as "seen" after an outage. A later editor can also bring a replaced version back. |
| Looser: a copy is accepted if the user read the version within seconds of her own failed save in that directory | Beside her temporary file, the read cannot be told from a step of that save. The filer errs toward a copy. |
| Looser: a label shows a commit only if it is not stale | A handle on a version that has just been superseded is labeled stale and nothing else, even if the bytes are those of a conflict copy. |

## Blind spots

- P4 is checked to within a heartbeat, or to the last renewal where the filer reported it before the cut. The
  exact bound is in `TestP4NothingIsGrantedBeforeTermAndMargin` and the simulation.
- Any fault of a filer excuses a conflict copy of a save made around that time.
- The workload edits existing files. It moves no directories and creates no documents during the faults.
- A child process inherits open descriptors and flushes them at `exec`. That acknowledges half a save, or delays a
  release, so the fault test has a process of its own and the parallel tests save with `fsync`.
