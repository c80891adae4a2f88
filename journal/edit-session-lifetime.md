# When an edit session ends

## Problem

An edit session must survive every gap in an application's save, and must end promptly afterwards, because
another office may be waiting. The file system sees only system calls, so it has to infer both.

The first rule was: a session lasts while it has a write handle, or its user has a temporary file open in the
directory, plus 1 s; a recall ends it after 100 ms without a handle. It passed 21 scenario tests written from the
application traces at the first attempt. The seeded simulation and the fault test on real mounts then broke it in
the ways below. None lost an acknowledged save. The damage was a save refused halfway, a document missing in other
offices, or a stale write-open.

| Found by | What happened | Rule now |
|---|---|---|
| Simulation, 5% of seeds | More than 100 ms passed between closing the temporary file and the rename. Another office took the lease and the rename failed. | A closed temporary file keeps the session for 2 s. |
| Simulation | A step of the save blocked on the standby or the hub for over a second, and the session expired under it. | An operation on the document, a companion or a temporary file keeps its user's sessions until it returns. |
| Simulation, 8 of 4,000 seeds | A second user of the office opened the file. The session stayed the first user's, so the second's unlink of `x.bak` was no companion operation, and her deletion of the document committed alone. | A session has members. |
| Fault test | Membership never lapsed. Users who had closed the file kept getting write-opens of a colleague's stale branch. | Each member expires by herself. A temporary file counts only for documents that she was working on when she created it. |
| Fault test, 3 of 4 runs | After a failover, colleagues' edits kept refreshing the recovered session, which then never ended. | Recovery is per member, for one term. |
| Fault test | The primary died between the two renames and the client never retried. When the session timed out, the document was missing everywhere for good. | A save that a failover interrupted is undone when its session ends. |
| Fault test, 6 refused saves in about 12,000 | The kernel locks a directory during a create, unlink or rename. While a colleague's call waited for the WAN, her next step was stuck in the kernel, where the file system cannot see it. | Idle time does not count while such a call is in progress, for at most 8 s. |

## Rejected

- **A 10 s linger when nobody is asking.** It would have hidden the second row. But a lingering session may reopen
  its document without a valid lease, so every file closed in the last 10 s would have escaped expiry, and
  deletions would have committed 10 s late.
- **Let any blocked call of a user keep all her sessions.** A script that closes A and then waits 300 ms for B's
  lease would have made A look in use, which is a wrong refusal. The last row therefore delays a recall and never
  refuses it.
- **Marking a session as lost whenever the standby cannot confirm the term.** A standby that has merely restarted
  cannot confirm either, and the result was conflict copies without cause. Only a standby whose own clock has
  passed the term's end now ends the term.

## Wrong guess

The design says that safety must not depend on the length of the delay, and it does not. I took that to mean
that the delay hardly matters. Users experience a refused save as a failure all the same, and nearly all of the
work went into liveness.

## Lookups also lock the directory

At `5a5657a` a LibreOffice save was refused although none of its steps took more than about 0.45 s. The filer counted a
colleague's blocked create, unlink or rename as stalling her save, but not a blocked lookup, which holds the same kernel lock
in shared mode. Lookups now count (`TestSessionOutlastsAColleaguesSlowLookupInTheSameDirectory`). That this caused the refusal
is an inference from the timing.
