# Waits in the path of a call or a commit

The list comes from reading every blocking statement of `internal/edge`, `internal/frontend` and `internal/hub`. "Signal" says whether a terminating
signal ends the call. "Cut" means that the shard has been silent for 5 s, or up to 30 s under overload. The end of a primary term ends every wait of a filer.

## Calls

| Function | Waits for | Ends with, if not success | Signal |
|---|---|---|---|
| `acquireLease` | A grant, and so the holder's commits | A refusal, also for a failing commit, or a cut: `EACCES`. Samba's `MaxWait`. | Yes |
| `lockName`, behind a recall, rejected records or an ending branch | This office's commits | A stalled save, a failing commit or a cut: `EACCES` | Yes |
| `waitUntilDrained` (directory move, `rmdir`, moved path, restore) | The commits of one name | The same | Yes |
| `commitRevocation` | Earlier removals beneath a moved directory | The same. It skips the steps of a save. | Yes |
| `lockName`, `requestAdmission`, `enterMutex` | A renewal, a lease session, current feeds | A cut, after which the rules of an outage apply | Yes |
| `commitName`, `lockUnsentDirectory` | A release; a claimed creation | 0.2 to 5 s: `EACCES` | No |
| `walname.go` | Another office's `-wal` file | 6 s: `EACCES` | Yes |
| `call` (lookups), `listing.go` | The hub's answer, with retries | A cut: `EHOSTUNREACH` | Yes |
| `callDirectoryOperation` | The hub's move or removal, under the kernel's directory lock | A cut, or an attempt (20 s each) that fails after 30 s: `EHOSTUNREACH` | When an attempt fails |
| `setFileLock` | A blocking `flock`: its holder, or the link | Unbounded by definition | Any signal |
| `sendLockNotice` | The answer of the office with the file's lease | A refusal, a cut, or 10 s for a non-blocking request on a document: `EAGAIN` | Yes |
| `Read`, `fetcher.wait` | A download | The link's failure, or 20 s without progress of the object store: `EHOSTUNREACH` | Only the kernel's wait for a cached page |
| `waitForBacklog`; `ReplicateDraft` without a standby | An upload | Two failed uploads: `EROFS` | No |
| `WaitDurable`, `ReplicateDraft`, `Confirm` | The disk and the second party | The standby is dropped after 1 s of silence or 5 to 10 s without an `fsync`. 5 s alone: `EROFS`. | No |
| `waitForRenewal` | A renewal after the term has ended | A cut; the save goes to a branch | No |
| `isSaving`, `isReplicating` | Another call's save of the node | That call, by the three rows above | No |
| `overlay/history.go` | A slot, then the hub | 5 s each: `EHOSTUNREACH` | No |
| `verifyPath`, `symlink.go`, `fuse/names.go`, `removal.go`, `lastclose.go`, `zerofill.go` | The kernel's or a client's cache; `/proc` | At most 1 s | No |
| `WaitCommitted`, `WaitCurrent`, `ReturnLeases` | Commits, the feed, releases | The command's timeout | The command ends |

## Commits and recalls

| Function | Waits for | Ends with |
|---|---|---|
| `isCommitDeferred` | The next step of a save | The end of its edit session, after at most 2 min of idleness. A save whose document stays open can last until the close. |
| `gatherSets` | Other members of a file set | Its timers in `together.go`, or a waiter |
| `ListPredecessors`, `isBehindEarlierSaves` | Earlier groups | Their commits. `closesCycle` breaks cycles. |
| `acquireForCommit` | The lease of a new name | A refusal, or 10 s with a waiter: a conflict copy. An unreachable holder: the regrant wait. |
| `commitGroup` | The upload and the hub's outcome | It retries through outages. A persistent error sets the save aside. |
| `handleRecall` | The name's commits, journals and mutex saves | A refusal for an open file, a stalled save or a failing commit; a cut; 4 s after the hub's last repetition |

## The hub

Every request has a deadline: 10 s, 30 s for a directory operation, and at most 1 min for a long poll. Admission, routing, Raft, transaction locks, the
announcement barrier and the archive all end at it with `UNAVAILABLE`, and the filer repeats the request. An acquisition answers "pending", and a removal whose
recalls are unfinished `BUSY`. The blob service ends a request after 20 s without progress of the object store, or after 1 min of an idle stream.

## What was tried

On a development cluster with the default term, a program stayed in one of 26 states: files deleted, renamed, emptied or replaced while open, stalled saves,
active journals and members, held locks. Its user, a colleague and another office each made 9 kinds of call, 702 cases in all. Five had not returned
after 22 s, all behind a stalled save, and `SIGTERM` ended each ([bug](bugs/stalled-save-blocks-directory-changes.md)).

Twelve kinds of call then ran with the object store down (paired, and without a standby), the hub frozen, and the standby frozen. A directory move hung and ignored
the signal ([bug](bugs/store-outage-blocks-directory.md)). The write-open of a file whose upload waits for the object store lasted as long as that outage ([bug](bugs/store-outage-blocks-write-open.md)).

An earlier audit saw a `symlink` in a `*.gdb` directory wait 2 min in `lockName` after an outage beyond the term. Its batch of 200 sequences blocks at 2f11672 and 1f35d6c, and no longer at the next commit, 2a44a52,
which applies an uncontested group whole. The sequence had renamed a database into the new set. By reading, the needless rejection left a branch whose end waited for that rename, which counted as a stalled save.
A contested set can reach the same wait, which a simulated test covers: it ends with `EACCES`.
