# An independent audit of the promises

The fault test and the simulation were written together with the product, and share its assumptions. The client and checker in `test/audit`
were written from the design's promises, the README and `docs/` alone. The product's source was first read after the checker had findings.

```sh
go build -o /tmp/bin/ ./cmd/leasefs ./test/audit
sudo /tmp/bin/audit run --leasefs /tmp/bin/leasefs --minio .tools/bin/minio --directory /tmp/audit --duration 7m > record.jsonl
/tmp/bin/audit check record.jsonl
```

## The promises

| Promise | Source | Rule |
|---|---|---|
| P1: a save that `fsync`, `close` or `rename` acknowledged survives the loss of either filer, the crash of both, and failures of the hub and the object store | Design, guarantees | `P1-durable` |
| Nobody's work is silently overwritten, not by an editor without a handle or a stalled save either | Design, guarantees | `P1-durable` |
| A version that a failed save had renamed away is restored or listed | Guarantees | `P1-durable` |
| A save through a handle whose file a colleague has removed becomes a conflict copy | Guarantees, mount | `P1-durable` |
| A file created while cut off is kept, as a conflict copy if its name was taken | Architecture | `P1-durable` |
| P2: one office at a time can write a file; after a failover it stays locked for one term | Design, guarantees | `P2-P4-exclusion` |
| P2: a commit with a stale fencing number is rejected | Design | `P2-fence` |
| An exclusive create succeeds in one office | Guarantees | `P2-create` |
| After the term, a cut-off office refuses new write-opens | Guarantees | `P2-expiry` |
| P3: a write-open sees every earlier commit; only a reopen can show a branch, labeled | Design, guarantees | `P3-write-open` |
| P3: an older version is labeled stale within 10 s, and a label identifies the bytes | Design, guarantees | `P3-stale-label`, `P3-version-label` |
| P4: nothing is granted before the term and the margin have passed, whether or not the file is open | Design | `P2-P4-exclusion`, `P4-idle-lease` |
| P5: an edit under an expired lease is in a whole, readable conflict copy, named for its office and user | Design, for-engineers | `P5-copy` |
| A lone filer refuses saves, and one without its partner acknowledges only what the hub has | Guarantees | `P1-durable`, `failed-save` |
| A refusal needs an open file, an unreachable holder or a cut-off caller. The rule is stricter: the holder must have used the file or hold its directory. | Design | `refusal` |
| Each conflict copy has a cause | Guarantees | `conflict-cause` |
| Work that a client replaces with an older version is a visible copy; without proof or such a sign, a listed one | Guarantees | `visibility`, `conflict-cause` |
| Only a save that was acknowledged whole becomes the head | Mount | `failed-save`, `integrity` |
| A file set is applied whole or kept whole, and members that were saved together commit together | Design | `file-set` |
| No reader finds a document torn or missing; a handle keeps its version | Guarantees, mount | `integrity`, `presence` |
| Moves and removals last, and one path leads to each name | Architecture, recovery | `namespace` |
| An open file keeps saving while the link, the hub or the object store is down | Guarantees | `save-progress` |
| An open, or a save without a handle, fails only for a listed cause, with the listed error | Design, mount | `refusal` |
| No failover, restart or timeout undoes an acknowledged rename or deletion within a save | Guarantees | `final-call` |
| A rename keeps a file's mode, whatever it replaces | Permissions | `mode` |
| A write-open sees the last acknowledged change of a mode or an ACL; a change under an expired lease is applied or listed, and overrides no later one | Permissions | `permissions` |
| Each acknowledged SQLite transaction is in the database or in an intact copy, and in a copy only after a lost lease | File sets | `database` |
| A query under a lock sees every earlier transaction; SQLite fails, or gets a visible copy, only for a listed cause | Mount | `database-read`, `database-access` |
| An answered SMB write without a flush is in its file or a copy, unless both filers or a lone one failed within 2 s | Guarantees | `unflushed-write` |
| A write-open of a file set, also a staged one or a shared model, sees each earlier save | File sets, shared models | `file-set-open` |
| A write to a shared model's log is there once, or in a copy after a lost lease | Shared models | `model-log` |
| A burst takes at most 128 leases for each name, and returns them; no other unopened file is locked | Leases ahead | `leases-ahead`, `refusal` |
| A block refuses a user's changes within 5 s, also through open handles and after failovers; an unblock ends that | Activity | `user-block` |
| A revert undoes all of one user's changes and none of a colleague's, also if it was interrupted | Activity | `revert` |
| A quota refuses growth, never the save of an open document in an outage, and a refused save leaves the last version | Space | `quota`, `failed-save` |
| The load itself: each kind of call succeeds through each transport | | `coverage` |
| The offline marker is there during an outage, and only then | Mount | `offline-marker` |
| Nodes with empty or old disks catch up; afterwards all offices and `export` agree, `fsck` passes and every file can be edited | Guarantees, recovery | `convergence` |

These promises are not checked by this audit's rules:

- Times: open wait, recovery times, refusal "at once", the virtual IP's move, and each row of the table of how long a closed file stays locked. The checker allows 5 s after each repair.
- Faults: clock drift, flipped bits, full or stalled disks, block-level snapshots, and rebuilding the hub. Power loss is injected only on separate machines.
- Caching SMB clients. The audit's client asks for no SMB lease, so only `test/smb` checks that a cache is invalidated, also after a reconnect, and that its saves keep what they replace.
- Conflict copies: that a listed one lasts 90 days and checks permissions, and that a small change in place or the replacement of an empty file makes none.
- Names: that saves under the name of an owner file, a backup or a temporary file get their copies, and that log rotation lists the renamed version.
- Partial saves: no client reconnects and continues a save, so no rule covers its refusal.
- File sets: the journals of databases, and sets after a hub is rebuilt.
- Features: how far a quota can be exceeded, shares, console accounts, retention, `restore`, snapshots, pins, prefetch's limits and its yielding to other traffic, `drain`, `end-session`, the audit log, backups, closing an office, import, upgrades and changes of hub membership.
- Semantics: POSIX details, name folding, permissions and ACLs, `flock` and byte-range locks, and that cached files stay readable in an outage.
- Security: enrollment, revocation and encryption.

## Method

Each office has a mount client and an SMB client, with two users each. Together they start 50 edit sessions, 50 reads and 10 creates, moves or
removals a second. The 400 documents are Zipf-distributed, 50 KB to 16 MB, and saved in seven styles.
One save in 50 has a mean of 4 MB (`--large-percent`); before 79884ac only 1 in 300 had over 1 MB. One session in 50 outlasts the lease term of
10 s. Each file holds the ID of its save and a checksum, and the record names the save that it was derived from. Commit times and fencing numbers
come from `leasefs history`. A version that survives only in a `.bak` file or in the history counts as lost.

On one machine (8 cores, four offices at 30 to 250 ms), faults of links, filers, hub nodes and MinIO overlap at random. On 11 machines (three hub nodes,
three pairs, MinIO and the SMB clients; no added delay), filers and hub nodes lose power and their unsynced writes, links are cut and MinIO is killed.
Enrollment worked as `docs/operations.md` says. The machines had no systemd, so the package and its units were not tested.

## First round

| Commit | Machines | Runs | Faults | Write-opens | Acknowledged saves | Lost | Torn |
|---|---|---|---|---|---|---|---|
| 9ecbe1b | 1 | 4 | 173 | 58,250 | 49,166 | 0 | 0 |
| 9ecbe1b | 11, filers of 2 cores | 1 | 38, with 23 power losses | 14,985 | 13,404 | **1** | 0 |
| 516a708 | 1 | 2 | 93 | 32,573 | 28,273 | 0 | 0 |
| The fixes below, just before 8439202 | 1 | 2 | 105 | 34,989 | 31,019 | 0; see the last client error | 0 |
| The same | 11, filers of 4 cores | 1 | 22, with 11 power losses | 18,023 | 15,780 | 0 | 0 |

No run was free of findings. In the first run on 11 machines, one office's median save took up to 6 s, against 0.1 s elsewhere; the cause was not
measured. Those stalls exposed findings 1 and 2. The later runs had none like them, so the evidence for these two fixes is their tests.

### Fixed in the product

| | Finding | Cause | Test |
|---|---|---|---|
| 1 | A stalled save replaced another office's version without a conflict copy. | Its edit session ended between the two renames, and its temporary file had been published. The second rename then counted as no save, and dropped the displaced version. | `TestUnseenHeadIsKeptIfTheSessionEndsBetweenTwoRenames` |
| 2 | A directory hung for five minutes, until a failover, and a save did not commit. | A rename waited for a commit group that was held back for a session which that same rename kept alive. | `TestRenameDoesNotWaitForACommitThatItHoldsBack` |
| 3 | An SMB flush on a filer that was alone never returned. | `strace` shows Samba 4.17 finishing the failed `fsync` and sending nothing. Reporting success would break P1, so the filer ends that connection. | `TestFailedFlushReturnsAnError` |
| 4 | Closed documents stayed locked for minutes, and their user's write-opens succeeded without a lease. | Any open temporary file, here that of finding 3, counted as a save of every document that she later edited beside it. | `TestEarlierTemporaryFileKeepsNoDocumentLocked` |
| 5 | About 1 save in 500 made a needless conflict copy. | A read did not count while its user had an unrelated temporary file in the directory. | `internal/edge/vfs/seen_test.go` |
| 6 | After a save had failed between its renames, the office found the document missing for 25 s, although newer commits existed. | The interrupted session hid the name. Colleagues are now told that the file is in use. | |

For finding 1, 64 variations of the stall, the cut and the failover all kept the copy, and so did a replay through Samba. Each had put the long
stall into the wrong save. Reading every caller of `noteSave` found the discarded result.

### Where the documentation was wrong

- Removing a file that a colleague has open turns her later saves into a conflict copy.
- Work that arrives for a removed directory restores the directory.
- A handle that died with its filer counts as open for one more term, so its user's reopen can show her branch.

The design mandates all three. The documentation now states them, and the checker accepts them.

### Where the client or the checker was wrong

- go-smb2 does not share delete access, so a reader and a rename in one office exclude each other, as on any SMB server.
- A reopen of a branch was taken for a second grant, and a write-open whose read failed for no open at all.
- A client on a standby recorded 18,000 failures to use a mount that was not there.
- A save without a handle, or the creation of a missing document, is newer than the head that it replaces without deriving from it.
- `os.Remove` tries `rmdir` after a failed `unlink`. One file was reported lost after a removal that had returned `ENOENT`. Its filer was failing
  changes with `EROFS` at the time, so the `unlink` presumably took effect without being acknowledged. The client now records the first error.

## Second round

The first round left these findings in its last three runs, with 46,799 saves. None lost work. They were traced, and the checker's exceptions reviewed,
independently of the checker's author.

| Finding | Count | Cause | Outcome |
|---|---|---|---|
| A reopen without an earlier handle, after both filers had failed | 3 | The client had not recorded a write-open whose read then failed. The handle did exist. | Client error |
| The same, 17 s after her close, while another office had the file open | 1 | The restart reset her idle timer. Her save became a conflict copy. | Fixed in 65bbb33 |
| A read-only open failed with `EACCES` | 2 | The fix of finding 6 | Fixed in 65bbb33 |
| A colleague's save replaced the content of a conflict copy | 1 | Two users shared one session ID. | Fixed in 65bbb33 |
| A save that closes its document lost it | 4 | All were LibreOffice saves that overlapped a recall. That they stalled for over 100 ms is inferred from their durations. | 1 s since 65bbb33; a documented limit |
| A closed file was refused | 9 | Each followed a failed save in its directory, which left a temporary file. | Narrowed in 65bbb33; a documented limit |
| A needless conflict copy | 12 | In 10, the user who replaced the version had a temporary file in the directory. One was not needless, and one was not traced. | Narrowed in 65bbb33; a documented limit |
| A connection reset outside any fault | 1 | The connection led to a machine that had lost power 15 s earlier, which is the client's keep-alive interval. | Checker error |
| An uncached directory was a missing path over SMB | | Samba maps every error but `EACCES` on the directories of a path to `OBJECT_PATH_NOT_FOUND`. | Fixed in 5e1c080 |

`edit-session-lifetime.md` and `seen-versions.md` have the new rules. For the last row, `EACCES` would have been the smaller change, but sends
users to look at permissions. Samba gets a placeholder directory instead, and fails on the last component, whose error it passes on.

I first looked for the temporary files beside the saves that the checker printed, and found almost none. The checker printed the save in the copy, and
the cause lies in the save that replaced it.

### Exceptions in the checker

| It accepted | It accepts now |
|---|---|
| Any failed save, early grant or conflict copy during a fault of the standby | The same only if the link, the hub or the object store also failed. On separate machines the roles are not recorded, so this applies on one machine only. |
| A reopen, or a grant after one term, for any session that overlapped a filer's fault | Only if its handle failed, was closed within 0.5 s of the fault's start, or was closed on a resumed primary. One reopen ends the exception. |
| The loss of any save of a file that somebody removed | A removal in another office must come after the save, and after its cut if the lease had expired. |
| Any conflict copy of an editor without a handle | Only if the replacing save did not derive from it, or her read cannot count. |
| Any refused read during a filer's fault | Only a share-mode conflict. |
| `ENOENT` whenever the document's directory was missing too | Only on a mount point with nothing mounted. |

The checker was also relaxed, for the limits in `docs/guarantees.md` for a reopen that is labeled stale and not yet as a branch, and for four
behaviors of SMB: the keep-alive interval, `DELETE_PENDING`, a refused rename while a stream is open, and a deletion that another client's open defers.
The last two are inferred from overlapping calls. These changes have had no second review. The refusal rule remains wide: a fault in any office that ever opened the file excuses a refusal.

### Runs

| Commit | Machines | Runs | Faults | Write-opens | Acknowledged saves | Lost | Torn |
|---|---|---|---|---|---|---|---|
| 4d84f06 | 1 | 3 | 159 | 54,902 | 48,308 | 0 | 0 |
| 2a5005d | 1 | 3 | 162 | 54,142 | 47,083 | 0 | 0 |
| 2a5005d | 11 | 1 | 17, with 10 power losses, 3 of them before the load | 12,179 | 10,518 | 0 | 0 |
| 8aef3b5 | 1 | 3 | 157 | 51,894 | 45,701 | 0 | 0 |

| Finding | Count | Outcome |
|---|---|---|
| An empty directory was gone after an `rmdir` that had returned `EACCES`. The link had failed with the request in flight. | 1 | Such a call returns `EHOSTUNREACH` since 897cbaa. |
| An SMB open found its document missing in the second in which its filer was killed. | 4 | **Open.** Presumably Samba answers from the dead mount before it is killed too. `docs/mount.md` says so, and the checker still reports it. |
| A user found her document missing, or another office was refused, for 20 to 35 s after a failure had interrupted her save. | 3 | A documented limit. The checker still reports the longest. |
| A closed file was refused beside a slow or failed save of its user. | 4 | A documented limit. One case does not fit it exactly, and is still reported. |
| Saves and opens failed with `EROFS` for 2 s longer than the checker allows. A standby with an empty disk rejoined only 8 s after a cut, across an outage of the object store. | 1, with 13 findings | **Open** |
| A write-open showed an old version, or overlapped another office's. I first took this for a violation of P2 and P3. | 6 | Each was a reopen of a handle that had died with its filer, in a cut-off office, labeled stale. |
| Of two overlapping SMB deletions, the first succeeded and the second was refused. The file stayed. | 2 | SMB deletes at the last close. |
| My narrowed rules rejected a close on a resumed primary, and copies after the loss of a standby's disk. | 3 | Checker errors |

## The last runs

The checker was not changed for or after these runs.

| Commit | Machines | Runs | Faults | Write-opens | Acknowledged saves | Lost | Torn | Findings |
|---|---|---|---|---|---|---|---|---|
| 492fd20 | 1 | 3 of 7 minutes | 158 | 53,545 | 47,174 | 0 | 0 | 1 |
| 492fd20 | 11 | 1 of 6.5 minutes | 29, with 15 power losses | 21,857 | 18,867 | 0 | 0 | 1 |

The first finding is open:

- `save-progress`: a LibreOffice save took 2.9 s, in a directory where other saves took up to 9 s. Another office got the document and the rename
  failed with `EACCES`. That fits the documented limit, but the record does not show that the save was idle for 1 s.
- `P3-version-label`: a reader got the bytes of a colleague's write in place, still in progress in her own office, under the label of the previous
  version and without `uncommitted`. The probable cause is that `vfs.Write` marks the node only after the bytes are visible.
  `TestBytesOfAWriteInProgressAreLabeledUncommitted` reproduced that, and a write in progress now counts in the label.

On 11 machines, a first attempt was stopped after 10 s because the load had started before the documents existed. The run had no takeover by a filer
whose disk was behind, which the runs on one machine include.

04255da then changed the hand-off of LibreOffice documents. Two runs of 3 minutes at 9124d51, on two new machines, had 45 faults, 13,096 write-opens and
12,585 acknowledged saves, with none lost or torn. They had seven findings, which are **open and not traced**: five refused write-opens of four documents, and
two LibreOffice saves that failed with `EACCES` after 3.6 and 7 s. That is a much higher rate than at 492fd20. Whether the commit or the machines caused it
is unknown. Later changes to the product, from 0b5d1c0 on, have not been audited.

## A run at 0b5d1c0, and a review of the relaxations

Five minutes on one machine at a load average of about 80 lost no save (11,243 cases of `P1-durable`), and had one finding, which is **open**:

- `P2-P4-exclusion`: a write-open succeeded 0.7 s after its pair's LAN was cut, and another office got the file 5 s later. The first user's save
  was refused, so nothing was overwritten. From the code, a write-open returns before its edit session has reached the standby, so a standby that takes
  over at that moment does not know that the file is open. Confirming with the standby after storing the session would cost one more LAN round trip.

A second reading of the relaxations from `be7e8c8` to `492fd20`: none touches the rule for lost saves. Three are wider than their cause.
`mayLackRecord` accepts any earlier fault of the standby. A reopen may be labeled only stale, which can hide an old version on a reopen.
`mayBeMidSave` accepts refusals of a closed file for 30 s, which the docs allow but the definition of open wait does not.

## The audit of the new save rules

A save now also counts as kept in a listed copy that can be read under its `copy_path`. The rules `visibility`, `failed-save` and `file-set` are new.
Clients also edit 24 shapefiles, changing a random subset of three members in each save.

| The checker accepted | It accepts now |
|---|---|
| A copy after any earlier fault of a standby | A filer's failure between that session's read and its save, or a head from the office's outage |
| Refusals for 30 s beside a temporary file or after an interrupted save | 4 s; after a failover, the lease |
| A refusal during a fault of any office that had ever opened the file | Only of an office that has used it since the last grant, or that holds the directory's lease according to the hub's audit log |
| A reopen of an old version that is labeled stale | Only labeled as a branch, and in a connected office only after that application's save |
| A torn head after an interrupted save in place, and a torn file as the keeper of its parent | Neither |

Two things were widened, as the docs state them: `EIO` until a user has reread a file whose save was discarded, and the usual reopen window after the term that follows a failover.

| Commit | Machine | Faults | Acknowledged saves | Lost, torn or mixed |
|---|---|---|---|---|
| 37d4a5d, without file sets | 32 shared cores | 21 | 7,165 | 0 |
| 76e6ddc | The same | 19 | 6,612 | 0 |
| 84adcd4 | 8 cores, saturated | 24 | 7,766 | 0 |
| 51c24de | The same | 23 | 7,274 | 0 |
| 58ca3df | The same, two runs | 36 | 12,196 | 0 |
| 0b7635b | 32 shared cores | 12 | 4,697 | 0, and no finding |
| 0b7635b | 8 cores with `--rate 20`, two runs | 26 | 4,799 | 0, and no finding |

Two more runs are void: the local cluster's supervisor killed nodes outside any fault, which b575c9c fixed.
On 8 cores the default rate gives a load average near 100 and median saves of 0.2 to 0.9 s, against 11 to 46 ms.

| Finding | Count | Cause | Outcome |
|---|---|---|---|
| A visible copy of the user's own previous save | 2 | A slow read of an older version overwrote the record of the save. Traced for one. | Fixed in a55d07e |
| Of two editors without handles, one's work was only in a listed copy | 16 | A stale save counted as blind, like a plot. That was the rule as designed. Traced for 14. | Changed in a55d07e |
| A cut-off office's reopen showed an old version, labeled only stale | 1 | Only a save looked at the term. | Fixed; `TestReopenAfterTheTermIsLabeledAsABranch` |
| A file that the unreachable office had not opened was refused | 4 | That office held the directory's lease. | As designed, but one cut then locks the directory's idle files for a term |
| A closed file was refused for 4 to 15 s | 5 | The audit log shows that its last office held the lease, and saves in that directory took 7 to 24 s. Presumably the idle timer stood still while calls blocked the directory. | **Open**; only on saturated machines |
| A file was refused 2 to 5 s after its close, at 58ca3df | 3 | Not traced; like the previous row | **Open**; only on saturated machines |
| A LibreOffice save failed | 1 | The lease moved 2.8 s after the close, within a save that took 11 s. | A stalled save may lose its lock; nothing is lost |
| Other refusals | 3 | Two went to a holder whose link was cut one way; the checker takes a reopen, the one above, for a later grant. One followed an interrupted save by 16 s. | The last is **open** |
| An applied copy in a healthy office | 1 | The rejected group began with Excel's temporary name, in a directory that was leased to a failing office. | **Open**; the copy is hidden and the head is right |
| A visible copy of a head that an editor without a handle had read | 1 | It was committed 7 s before the office's filers crashed. Presumably it counted as part of the outage. | **Open** |

One more version was only in a listed copy, as the rules allow: its author had read a head from an outage without a write handle, so the save was blind, and the
user who replaced it held the user's own earlier version. The checker now accepts this.

The records of the seven untraced findings at 9124d51 were not available. The refusals of closed files and the failed LibreOffice save are the same symptoms, and appeared only on saturated machines.

## Review of the tests that changed since fd041ae

Every removed or changed line of a test, scenario or checker up to 0ed2649 was compared with the save rules, except the benchmarks, the simulation's rewritten `applications.go`
and the replacement of `isReplacedUnseen`.

| Change | Judgment |
|---|---|
| `requireNoConflicts` accepted any number of listed copies | Too wide. It now names each version. |
| `TestOnlyATemporaryFileThatMayBeCopiedOverTheDocumentVoidsARead` was deleted | Restored. The copy may be listed. |
| `FuzzIntersect` became a fuzzer of one ACL | Restored with two, and with a stronger assertion |
| Stalls of 20 s became 2.5 s | Justified: a temporary file keeps a lock for only a few seconds. |
| Setups read before they overwrite; the preview test commits during the outage; the conflict count omits listed copies | Justified: a save without proof makes a listed copy. |
| The history checker no longer accepts a head that a failed save tore | Stricter |
| The failover replay expects one `EIO`; the pair's gap record gave way to merged records | Justified by the rules for failed saves and split pairs |
| `TestFeedWorksWithAHubOfAnOlderVersion` was deleted | Justified: hub nodes are upgraded first. |
| Tests of permissions and of SMB disconnects left their files | They are in `core/access` and `disconnect_test.go`. |
| `TestSaveToAPathThatLeadsToAnotherEntryBecomesAConflictCopy` expects the renamed temporary file to remain | Loses nothing, but no rule requires it. **Open** |
| The history checker accepts any rejected save of an uncooperative editor as a copy | Wider than the simulation, which requires a recovery copy. Since [narrowed](real-fault-traces.md#the-checker) |

A rejected restriction of a directory was written under the previous head's fence. It now gets a current one: `TestRejectedRestrictionOfADirectoryGetsANewFence`.

## The audit after the work on speed

A new write log, SMB leases, logged directory removals, early returns of leases, prefetch and a new download scheduler had landed since 0b7635b. One machine has 8 cores and `--rate 20`.
The 11 machines have 2 cores each, and their clients start 18 edit sessions a second. There, power losses hit one filer, both filers, one hub node, all hub nodes, MinIO, and all 11 machines at once.
Blackhole routes cut the links, one way or both.

| Commit | Machines | Minutes | Faults | Write-opens | Acknowledged saves | Lost or torn | Findings |
|---|---|---|---|---|---|---|---|
| 2ae3aa5 | 1 | 2 x 7 | 109 | 16,143 | 14,248 | 0 | 101 |
| 2ae3aa5 | 11 | 6 | 22 | 4,093 | 3,726 | 0, but see MinIO below | Void for refusals: the filers did not admit the mount clients' accounts |
| 5564611 | 1 | 2 x 5 | 78 | 12,956 | 11,553 | 0 | 1 |
| 5564611 | 11 | 5 | 41, with 30 power losses | 6,186 | 5,476 | 0 | 5 |
| 4ccb1a4 | 1, one run with `--rate 30` | 2 x 7 | 102 | 20,948 | 18,212 | 0 | 26 |
| 65a0c8e | 11 | 7 | 49, with 35 power losses | 7,815 | 6,831 | 0 | 2 |

| Finding | Count | Cause | Outcome |
|---|---|---|---|
| A file was refused although the unreachable office had not used it | 100 | The hub's log shows that office as the holder in each case. Unrelated edits had become reference lists. | Fixed in 5564611, which cut the grants of documents from 2.1 to 0.54 for each write-open. `references --smb` took 5.3 s with a list and write-opens, against 5.2 s. |
| The same, later | 26 | Mostly two bursts of grants, with directory leases, which fits a tree walk. A walk never returned the leases of single names. | Since eebed68 it does. A fault within seconds of a wrong guess still blocks those files. |
| A refusal 54 s after a failure had interrupted a save | 1 | The office failed over again, and had not yet undone the save. | A documented limit. Still reported. |
| A one-byte change through Linux's SMB client undid another office's commit without a copy | A directed test | Its cache survived a reconnect. | Fixed in e2df5ec; see `smb-client-caching.md`. The stale read was fixed later; see the same entry. |
| `fsck` missed the pack of one superseded version | 1 | It was committed 50 ms before MinIO lost power, and its object was not on MinIO's disk. MinIO does not fsync its renames. | An assumption failed; a head could have been hit as well. With `chattr +D`, which `docs/object-store.md` now asks for, no later power loss lost an object. The product cannot detect such a store. |
| The hub's audit log lacked its first four minutes | 1 | All hub nodes lost power, and the log was never fsynced. | Fixed in 65a0c8e. A power loss then left zeros in it, which 891fb0e removes at the start. |
| Refusals during a cut of another office | 5 | They fall in those four minutes, so the directory leases are unknown. | Not traceable |
| A visible copy of a version that the saver had loaded | 1 | The same process then finished a slow read of an older version. | Safe, and now documented. Still reported. |
| A save through a second handle was refused 2 s after a long cut had healed | 2 | Its lease was lost, and a connected office continues a branch only for a save by rename. | As the save rules require. The user must save under another name. Still reported. |

No rule was relaxed.

## Review of the tests that changed since 0ed2649

Every changed or removed assertion and every new exception of a checker up to 3cb6a61 was read, apart from the benchmarks.

| Change | Judgment |
|---|---|
| Simulation: a refused save may become the head if the partner took over | Too wide: any later takeover counted. Now only one before the office's next acknowledged save. |
| Simulation: any outage excuses the copy of a database | Too wide. Now its journal must be in the copy. With both changes, 8,000 seeds passed. |
| Audit: `EIO` after a discarded save | Too wide: it accepted read-only opens, and any failed save. Now only a write-open, after a filer's failure. |
| Audit: directory leases excuse a refusal | Justified, but a lease whose release was not logged lasted for ever. It now ends at the next grant. |
| Audit: the reopen window after a failover's term; the two causes of listed copies | Justified: each is a sentence of the guarantees. |
| `TestLinuxClientInterruptedInMidSave` ignores the result of a `sync` | Too wide. Now only after a failed save that made no `fsync`. |
| `TestP5EditsUnderAnExpiredLeaseBecomeOneConflictCopy` skips one style's save after the heal | Justified: P3 gives that reopen the latest commit, and `TestReopenAfterALostLeaseDoesNotReplaceTheOtherCommit` covers it. |
| The same test ignored all listed copies of backups | Now at most one for each save |
| The bulk and transport tests run on simulated time | No assertion was lost, and three limits on time are new. They no longer use the kernel's TCP, which the tests of whole processes do. |
| Three filestore tests wait for background writes | Justified. The cache's limit is now checked only after those writes. |
| `TestDirectoryRemovalWhoseResponseIsLostIsNotReportedAsRefused` returns the leases first | Justified: otherwise no request is in flight. The logged removal has two tests of its own. |
| Two users of a lost edit session get a copy for each save; the uncooperative editors always run; sleeps became conditions | Stricter |
| History checker: a save counts as kept in an uncooperative editor's temporary file | It touched P1, and was wider than the traced case, which was a recovery copy. Narrowed to copies, with [a finding](real-fault-traces.md) |
| History checker: any earlier failed save in the directory excuses a listed copy | It had no time limit. Since [narrowed](real-fault-traces.md#the-checker) |
| Simulation: a document may be missing after any save of 100 ms; any listed copy of a journal or in a new directory is accepted | Wider than their causes, which are a rename to an unknown name and a name without a lease. Nothing is lost. [Narrowed](set-recovery.md#checks) |

## The audit at 3cb6a61

| Commit | Machines | Minutes | Faults | Write-opens | Acknowledged saves | Lost or torn | Findings |
|---|---|---|---|---|---|---|---|
| 3cb6a61 | 1 | 2 x 7 | 110 | 17,456 | 15,351 | 0 | 10 |
| 3cb6a61 | 11 | 6.5 | 42, with 28 power losses | 7,394 | 6,475 | 0 | 8 |

No finding is in a rule for P1 to P5. On 11 machines all links also lost 1% of their packets for 90 s. MinIO ran with `chattr +D`; it lost power 13 times in the three runs with that flag,
and `fsck` passed after each run. The hub's audit logs decoded whole.

The first check of that run had 110 more findings, one of them two exclusive creates of one name. I had recorded an outage of the whole hub as three failures of single nodes.
With the overlaps added as faults of type `hub`, the unchanged checker leaves these:

| Finding | Count | Cause | Outcome |
|---|---|---|---|
| A file was refused although the unreachable office had not used it | 14 | The hub's log shows that office as the holder in each case. Those that I looked at were granted at most 8 s before its fault, presumably for references or a tree walk. | **Open.** The design allows it, but with the default term such a file stays locked for up to 37 minutes. |
| A visible copy of a head that an editor without a handle had read | 4, in one run | Both filers of the editor's office had crashed between the commit and the read. Presumably the head counted as part of that outage. | **Open.** Nothing is lost. |

The rate on one machine was 20 edit sessions a second and not the peak's 50, which saturates 8 cores.

### The needless refusals, traced

A build that logged each speculative request ran `audit run --rate 30 --duration 90s` on 8 cores, once before and once after dbe7c12.

| | Before | After |
|---|---|---|
| Directories requested ahead of a tree walk | 96 | 0 |
| Reference lists whose leases were requested | 4 | 8 |
| Single names requested ahead | 284 | 23 |
| Requests for a directory lease | 190 | 90 |
| Findings of the rule `refusal` | 4 | 0 |

I had suspected the reference lists. It was the walks: any twelve changes by one user, each within a second of the last, made one, and a dry run counted as a second
change. A walk now needs a score of eight, to which each name within 100 ms of the last adds one, and from which each pause takes three. Unused leases return
when the walk has ended, not 5 s later. In virtual time, `chmod -R` of 341 directories went from 25 to 33 round trips, and `rm -r` from 24 to 25.

| Option | Outcome |
|---|---|
| A short term for a lease that was taken ahead | Not built. The user may open the file just as the link fails, and the hub cannot know. Either the open asks the hub, which is the round trip to be saved, or P4 is broken. |
| A short list must predict two write-opens | Built and dropped. It costs a small assembly a lease move, and lists caused few of the requests. |

A link that fails while a real walk or assembly runs, or within a few seconds after, still blocks the files that were requested ahead.

Two of four runs of `foreign-tree` after this change were slow: `rm -r` took 23 and 34 s, against 9 and 11. Other scenarios were slower at those times too, so I suspect the virtual machine.
But a slow disk lengthens the gaps that the score counts, and could end a walk. I did not separate the two.

## The audit after the changes to the write path

Since a0a6348 the product has a new `/dev/fuse` request loop, direct connections between the filers, reused segment files, fewer fsyncs,
SMB encryption and prefetch during work.

### Exceptions in the checker

| It accepted | It accepts now |
|---|---|
| Any error of an open or a read during a filer's fault, even `EIO` from data that a power loss had corrupted | The errors that the docs list for it |
| A refusal up to 5 s before a cut | 0.2 s |
| A refusal beside any handle of the same office, which included every refused reopen | Only an SMB share mode, or a branch |
| Any failed save of an editor without a handle | The causes of a refused write-open, or another office's upload |
| The loss of a version, and of all its ancestors, that a failed save had renamed away | Only if the application had deleted it |
| The loss of any save of a file that the same office, or a killed client, had removed | Saves from before the removal, or of the process that removed it |
| A torn or unreadable conflict copy, if another file kept the save | Only a torn recovery copy |
| A listed copy after another office's refused open, or after any earlier failed save in the directory | An open that was not refused, or a failed save in the last 2 minutes |

Each row has a case in `rules_test.go`. My first version of the first row was too narrow: it rejected refused connections, Samba's `ACCESS_DENIED` in a crash and
the local cluster's `ENOTDIR`, all of which the docs state. It also accepts three errors that the docs lacked, and now list: `ECONNABORTED`, `CONNECTION_ABORTED` and `NETWORK_BUSY`.

Two exceptions remain wide. Any fault of 3 s counts as a possible loss of a 10 s lease, so two runs below have longer terms. An outage of the object store excuses
the refusal of any file that another office used last.

### Runs

The single machine has 32 cores, and other work kept its load average at up to 120. Of the 11 machines, the filers and the SMB clients' have 2 cores,
and the hub nodes and MinIO's have 1. Their clients' rate is far below the peak's 50. All records were checked with the checker of 62a4547.

| Commit | Machines | Minutes | Term | Edit sessions a second | Faults | Write-opens | Acknowledged saves | Of those, over 1 MB | Lost or torn | Findings |
|---|---|---|---|---|---|---|---|---|---|---|
| 8309b01 | 1 | 4 | 10 s | 25 | 28 | 6,271 | 5,565 | 183 | 0 | 2 |
| ff29d09 | 1 | 7 | 10 s | 50 | 54 | 20,173 | 17,276 | 272 | 0 | 3 |
| ff29d09 | 1 | 7 | 20 s | 15 | 26 | 6,870 | 6,082 | 596 | 0 | 2 |
| ff29d09 | 11 | 6.5 | 10 s | 12 | 55, with 40 power losses | 4,922 | 4,354 | 519 | 0 | 1 |
| 16241de | 11 | 4 | 25 s | 12 | 45, with 36 power losses | 2,836 | 2,662 | 188 | 0 | 3 |
| b0a5f53 | 1 | 6 | 10 s | 40 | 46 | 14,555 | 12,374 | 299 | 0 | 5 |
| 778185e | 1 | 5 | 10 s | 30 | 40 | 9,056 | 7,855 | 167 | 0 | 1 |

Power losses are counted by machine. A connected office commits within a second, so a power loss at a random time hardly tests a filer's disk. Most were therefore
scheduled a few seconds into a cut. Both filers of a pair lost power together 28 times, with 3 to 68 uncommitted changes of up to 49 MB at their last status.
In 10 of those cases one disk was then erased, the primary's in 6 and the standby's in 4, so that the other disk alone had to hold every acknowledged save.
All 11 machines lost power together twice. In the run at 16241de, one office's filers also had 3 ms of delay and lost 0.5% of their packets.
The filers' roles were recorded, so a standby's fault excuses no more than on one machine. `fsck` and `export` passed after every run.

### Findings

None is in a rule for P1 to P5.

| Finding | Count | Cause | Outcome |
|---|---|---|---|
| A write-open failed once with `EIO` after a failover | 1 | That user's save had failed with `EROFS` 106 s earlier, and the user had since read the whole file. Presumably the write marker was cleared only in memory. | **Open.** The next open succeeded. |
| A visible copy of a head that an editor without a handle had read | 6 | From the code: a filer that takes over from the hub's records clears its catalog, so its outage starts at feed position 0 and includes every earlier commit. All six, and the four at 3cb6a61, followed the failure of one filer after the other in the editor's office. | **Open.** Nothing is lost. |
| A file was refused although the unreachable office had not used it | 5 | The hub's log shows that office as the holder. Two had been unused for 16 and 26 s before the fault, the second across a restart, whereas `docs/prefetch.md` says 5 s for references. | **Open** |
| A visible copy of a version that the saver had loaded | 1 | The same process then finished a slow read of an older version. | Documented. Still reported. |
| A save through a second handle was refused 4 s after a long cut had healed | 1 | Its branch was still open. | Documented. Still reported. |
| A colleague was refused 36 s after a power loss had interrupted a save | 1 | The office had been serving again for 23 s, and the application has 30 s to finish. | Documented. Still reported. |
| A save failed with `EROFS` 7.5 s after both filers had restarted | 1 | One disk was empty and the link was down, so the office stayed `alone`. | Documented. Still reported. |
| An SMB read found its document missing at the moment when its filer was killed | 1 | As before, Samba presumably answered from the dead mount. | Documented. Still reported. |
| An SMB save by rename, without a handle, failed with `NETWORK_BUSY` after 2 s | 92 of 1,327 in the largest run; no rule rejects it | Samba cannot defer a rename while another office hands the file over. At 3cb6a61 it was 18 of 568. | The docs spoke only of a delay, and now state the error. The user must save again. |

## The audit of the rules for final calls, expiry, locks, sets and commits

### What the load gained

| Addition | Detail |
|---|---|
| SQLite | The `sqlite3` program, 24 databases in the journal modes `delete`, `truncate` and `wal`, several connections in each office. A transaction appends a row that names its predecessor. Only on the mounts: the audit's SMB library has no byte-range locks. |
| Permissions | Root changes modes on the mounts, and users change ACLs over SMB, between saves in place. Each new file on a mount has its own execute bits. |
| File sets | 12 geodatabases beside 24 shapefiles, at 2.5 times the former rate |
| Renames and deletions within a save | Each is recorded, so that its undoing shows. |

The new rules, and `namespace`, no longer accept the failover of a connected pair in sync as the loss of a lease.
My first load never committed in the mode `truncate`, whose journal belonged to root, and never changed an ACL. All rules passed. The rule `coverage` now rejects that.

### Planted losses

| Loss | Findings |
|---|---|
| An office is cut off for 7 s, and both of its disks are erased | 67 saves, 18 transactions and 6 saves of sets. Two lost changes of a mode were overwritten before anybody looked, and went unnoticed. |
| A build without the checkpoint after a large SMB write | `durability/parallel_smb_writes_survive_failure` reports the missing write. |
| Invalid records in `rules_test.go` | 18 new pairs of an invalid and a valid record |

### Changes of the checker

| It now accepts | Reason |
|---|---|
| A set's copy that is named after another user of the office | Its members have one suffix. |
| `ETIMEDOUT` for a save during a fault | The defined error for an unknown outcome |
| A lost SMB connection of an editor without a handle, after a filer's fault since its read | The checker had dated the session from the save. |
| A copy when the saver's process has an older version open, or its last save without a handle was rejected, or it saves through another SMB connection than the replaced version | Rows 2, 4 and 5 of "What a save may replace" |
| A refusal after a colleague's SMB open whose reply was lost | The file then counts as open for one term. |
| A refusal because of a lease that the hub granted after its open had timed out | The hub's log shows the grant, 2 s after a heal. The holder was then cut off again. |
| An SMB deletion that a concurrent SMB rename in that office cancels | Stock Samba 4.17 on a local disk does the same: open twice, delete through one handle, rename through the other. |

A listed copy of a replaced database is not opened with SQLite. It is one version of one file, and a listed journal with the same version number is unrelated to it.

### Findings of the short runs

| Finding | Cause | Outcome |
|---|---|---|
| LibreOffice's `.ods` file got two visible copies after a long outage, and the other office's version lost the name. Also in c2f7336e. | It write-opens that format three times after a save, and the filer admitted two. | Fixed in 4b5c9798, which deletes the count: reopens continue until the saver removes its owner file. `overwrites/link_drop_with_libreoffice` |
| A new SQLite process in a connected office missed another office's committed rows: 3 of 867 queries | It fell back to a read-only open, got a colleague's lost branch, and could lock it. | Fixed in 42d8867e |
| A refused WAL connection made visible copies in an office without a fault | It could still create `-wal` and `-shm`. | Not seen since 40814521 |
| A rejected change of a file's permissions is listed under the author of its contents | `listVersion` prefers the inode's author. | Fixed: `TestRejectedChangeOfPermissionsIsListedUnderItsUser` |
| Setting an ACL over SMB fails with `NOT_SUPPORTED` during a hand-off of more than 2 s | `setxattr` returns `EOPNOTSUPP` for the mount's `EAGAIN`. | [Fixed](smb-deletions-and-previous-versions.md#a-change-of-an-acl-meets-a-hand-off) |

### The long runs

Four offices with pairs, three hub nodes, MinIO, 30 to 250 ms, a term of 10 s. Other work kept the load average of the 32 cores between 100 and 760.

| Commit | Minutes | Faults | Acknowledged saves (SMB) | Saves of sets | Transactions | Moves and deletions | Changes of permissions | Disk |
|---|---|---|---|---|---|---|---|---|
| 50109993, before the NTFS permissions | 13.5 | 104 | 33,110 (16,348) | 3,182 | 6,370 | 2,208 | 1,859 | 9.2 GB |
| af199379, with them | 4 | 32 | 8,800 (4,275) | 831 | 1,369 | Not counted | 479 | 3.4 GB |

No acknowledged save or transaction is missing. The first survey of the long run read only 10,000 of 22,033 conflicts, and so reported 49 saves and 53 transactions as lost.
The survey now reads every page. The cluster was restarted to read the rest, and `P1-durable`, `P5-copy`, `database`, `file-set` and `permissions` were checked again.
`conflict-cause`, `visibility` and `database-access` have seen only the first 10,000. A survey of that many conflicts takes over ten minutes.

| Finding | Count | Cause | Outcome |
|---|---|---|---|
| A conflict copy of a database in the mode `delete` fails `integrity_check` | 5, all of one database and one office | Not traced | **Open.** The database itself is intact. |
| A file has the mode of the one that it replaced | 820 at 50109993 | The transfer of permissions by name | None at af199379 |
| A refusal, or an error of SQLite, without a recorded cause | 5 and 2 at 50109993, 17 at af199379 | Not traced. The machine's overload is no recorded fault. | **Open** |
| A renamed version was back, and the save was in a `lease-lost` copy | 1 at af199379 | The office was paused 7 s later and then cut off, while commits took over 7 s. The checker allows 5 s. | Still reported |
| A document was missing, and its last version had a backup's name | 2 documents, 11 saves | Both filers died between two renames. | The defined outcome. The checker now counts that file, after an interrupted save only. |
| Another office read the former ACL after the changing office's lease had expired | 1 | That office's filers were still down. | The checker now accepts that until the outage ends. |

The link drop passed with nine replayed applications over SMB and with LibreOffice in three formats, within and beyond the term, at 50109993 and af199379.
At af199379 the first run of the replays failed in an open after its failover, at a load average of several hundred; that was not traced, and a second run passed.
Parallel SMB writes lost nothing in 66 kills, pauses and disconnects, with and without a standby, at four commits up to 50109993.

### The run at a0ccebdc

Twelve minutes with 91 faults, 26,138 acknowledged saves (12,776 over SMB), 2,508 saves of sets and 5,201 transactions. The survey read every conflict. No save or transaction is missing, and no permission is wrong. The checker reports 31 findings:

The [next section](#tracing-the-findings-of-a0ccebdc) has the causes that this table lacks.

| Finding | Count | Cause |
|---|---|---|
| Two offices had one document open, and write-opens missed a commit | 8 | An office found the document missing, lost its link and created that name. Its saves became `name-collision` copies, as the limit on new names defines. Why the document was missing is not traced. |
| A document was missing | 1 | Not traced |
| A conflict copy of a database in WAL mode is corrupt | 3 | [Open](bugs/database-copies-are-corrupt.md) |
| A query under a lock missed an earlier transaction | 1 | Not traced |
| A replaced version is only in a listed copy, and should be visible | 1 | Not traced |
| A visible copy of a database without a fault | 9 | Not traced |
| Another copy without a cause | 3 | Not traced |
| A refusal without a documented cause | 5 | Not traced |

## Tracing the findings of a0ccebdc

Its record was gone, so nine new runs repeated the load until each kind of finding had come back. The causes below are those of the new instances.
All ran on one machine with 32 cores, whose load average other work kept between 100 and 500. Calls took up to 20 times as long as usual in runs 6 and 7. Runs 3 and 5 used `--rate 3 --connection-rate 24`.

| Run | Minutes | Faults | Acknowledged saves (SMB) | Transactions | Findings, with the checker of that time |
|---|---|---|---|---|---|
| 1 | 5 | 35 | 11,427 (5,354) | 2,097 | 20, with **two lost transactions** |
| 2 | 5 | 40 | 11,749 (5,633) | 2,273 | 5 |
| 3 | 7 | 54 | 1,633 (602) | 6,777 | 53, of which 21 were corrupt copies |
| 4 | 8 | 59 | 15,967 (7,725) | 897 | 1 |
| 5 | 7 | 51 | 1,437 (559) | 6,580 | 14, all corrupt copies |
| 6 | 8 | 61 | 16,487 (7,908) | 1,639 | 6 |
| 7 | 8 | 58 | 13,957 (6,696) | 2,312 | 14 |
| 8, after the fixes, on tmpfs | 8 | 66 | 18,478 (8,931) | 3,403 | 0 |
| 9, at 354600de, on tmpfs | 7 | 53 | 16,181 (7,932) | 2,967 | 32; see the last two tables |

No rule for P1 to P5 had a finding in the 34,659 saves of the last two runs, and no transaction was missing from the final state.

### Causes in the product

| Finding | Cause |
|---|---|
| An acknowledged transaction was lost | [The hub discarded the deletion of its journal](bugs/expired-lease-rolls-back-transaction.md). |
| A query missed a transaction | [A second process joined the branch](bugs/second-program-joins-database-branch.md). |
| A visible copy of a database without a fault | [Another office held only its journal](bugs/journal-lease-rejects-holders-commit.md). |
| A corrupt copy of a database | [A journal of another transaction](bugs/database-copies-are-corrupt.md) |
| A document was missing, or denied | [Samba answered for a filer that had stopped](bugs/crash-reports-missing-document.md). |
| A visible copy of a version that its saver had loaded | An earlier open in an outage counted as a load, although its read had failed. `TestClientDoesNotKnowAVersionThatItFailedToRead` |
| A colleague was refused 20 s after a restart | Each refused open by the user whose handle was lost renewed that lock for a term. `TestRefusedOpensDoNotProlongARecoveredSession` |
| A save lost its lock between its renames | The 15 s for a pending save ended at its next call, and covered only a save with one rename. `TestSlowSaveKeepsTheLockBetweenItsRenames` |

### Causes in the checker

| Finding | What it lacked |
|---|---|
| A replaced version was only in a listed copy | Its successor derived from it, but was superseded before its commit. The checker knew only committed children. |
| A visible copy of a database without a fault | The commit had waited for the object store until the lease was lost. The checker looked only 5 s ahead. |
| Two offices had one document open | A file that is created in an outage has no lease. This did not recur, so the rule follows the earlier description. |
| A refusal | A commit had taken the lease back, which only the hub's log shows; a pair waited for the link after a wipe; the creation of a database was not recorded. |
| A save through a second handle was refused | P3 forbids that write-open of a branch once the link is back. |
| A rename was undone | It ran on a branch after the outage. |
| A visible copy after a failover | The user's open had been interrupted, and the filer cannot tell whether it returned. |
| A torn read | A resumed primary still had the handle of an interrupted write in place. |

### Exceptions that were wider than their cause

| It accepted | It accepts now |
|---|---|
| A missing document, or a version only in a backup, after any failed save | Only if that save had attempted the removal, and was not refused |
| Any transaction near an outage as missed for ever, and any query by the user of a branch | Only from the earliest expiry until the commit is due |
| The former permissions during any fault | The same interval |
| A rejection of permissions under any office, or any later copy | The changing office, and a copy before the commit is due |
| A visible copy of a database within 30 s of any disconnection | Only if its lease can have expired, or for a failed save |
| A refusal because of any open that had timed out | Only if the hub's log has that lease |
| Any other version that the user had open | An older one, in the same process |
| `ACCESS_DENIED` during a filer's fault | Nothing |
| Any listed copy of a database | One that passes `integrity_check` with its journal |

### Still reported

| Finding | Runs | Cause |
|---|---|---|
| 11 queries missed a transaction, 13 transactions were only in a copy, and one set had a visible copy | 9 | Two databases had up to 19 s of uncommitted transactions when both filers of their office were killed, and the hub then revoked the leases. The checker allows a commit 5 s. I first blamed a backlog, but that office's documents committed in about 1 s. Overlapping connections had [held back](../docs/file-sets.md#while-the-link-works) both commits. One database had then been closed for 6 s, and why its commit took longer is **not traced**. |
| Two LibreOffice saves failed, and a document was missing during a save of 20 s | 7 | The saves stalled for longer than [a closed file stays locked](../docs/rules.md#how-long-a-closed-file-stays-locked). |
| A closed file was refused for 5 to 7 s | 6, 7 | In run 6 its user was saving other documents in that directory, which stops the idle time. Run 7 was not traced to that detail. |
| The holder's rename onto its backup was refused after 10 s | 7 | A branch in another office held the backup, and its commit took those 10 s. Such a backup is now [released at once](bugs/rejected-branch-keeps-reclaimed-lease.md). |

## Runs with held writes and leases ahead

The checker is unchanged. Each run was on a loaded machine.

| Code | Saves | Faults | Findings |
|---|---|---|---|
| Held writes, pooled buffers and pipelined updates, before they were merged | 5,115 | 22 | None |
| The first rule for bursts | not counted | 19 | 28 refusals of unopened files during another office's cut. Random editing counted as a burst, and [the rule](leases-ahead.md) is now narrower. |
| The narrower rule | not counted | not counted | One needless listed copy after an SMB save by rename, not traced |
| 9abb7945 | 8,525 | 34 | None |

## The audit of the new mechanisms

The load lacked unflushed SMB writes, staged saves, shared models, bursts, blocks, reverts and quotas, and no node returned with an old disk. It now has them, with seven new rules.
`scripts/audit.sh` repeats it. All runs were on one machine with 32 cores, which other work kept at a load average of 200 to 1,400, and on tmpfs, so none tests `fsync`.

| Commit | Clusters × minutes | Saves | Transactions | Faults | CPU time | Lost |
|---|---|---|---|---|---|---|
| Before 4c71ceea, former load | 4 × 10 | 45,729 | 7,359 | 274 | Starved: calls took up to 40 s | 0 |
| 4c71ceea | 2 × 4 | 7,806 | 1,954 | 59 | Starved | 0 |
| 5f86e2cf | 3 × 10 | 23,462 | 6,837 | 201 | Starved | 0 |
| 21a8871c, two clusters with hub nodes 30 to 80 ms apart | 4 × 10 | 25,869 | 5,711 | 277 | Starved | 0 |
| 3d0e708f, with 3% packet loss | 1 × 8 | 4,890 | 2,458 | 60 | Enough | 0 |
| ac1c9747 | 4 × 13 | 42,763 | 18,004 | 383 | Enough | 0 |
| 1b8c9d4d | 5 × 18 | 69,286 | 27,122 | 637 | Starved for about 4 minutes | 0 |

I pinned the third and fourth batch to ten cores to spare other work. That starved them as much as the first two, because the other work used those cores too.
With the final checker they have about 250 findings in 478 faults, and the next two batches 1 in 443.

### Causes in the product

| Finding | Cause | Script |
|---|---|---|
| An acknowledged SMB deletion had no effect, 7 times | Samba deletes at the last close. For a handle with at most `READ_ATTRIBUTES` it reads no ACL, so the mount refused that process's `unlink` as one of an unchecked file. Explorer has such handles, and so has the filer for [a waiting open](prompt-smb-retries.md). The audit's client has none, so I infer that its cases were the filer's. The mount now accepts the deletion of a file that Samba has marked. | `smb_deletion_beside_attribute_handle` |
| A new SQLite connection read an old database in a connected office (P3) | A connection ended the branch of a failover only if no second user's handle had been lost too. It now ends the lost handles of all local programs. My first 12 variations had one user, and passed. | `second_user_keeps_database_branch` |
| An office kept leases on files that it had never had open | The grant was lost in an outage, or reached only the former primary. Batches repeated their request, and single ones did not. A new primary took every listed lease for an edit's. | `unanswered_grant_is_never_returned` |

### Limits that the manual lacked

- A query failed with "malformed" twice. A `COMMIT` had failed on a lone filer, and the log loses those pages at its writer's close. With `strace` delaying that close, another connection
  recovered and read the failed transaction, and could not write. The error itself did not recur, so its cause is inferred. No database was damaged.
- `history` lists some rejected saves under new numbers. The checker took them for stale commits.
- One lease was granted to a request that an outage had delayed, after the repeated request had been answered. It stayed until a failover.
  The hub acts on the requests of only some old connections, so `delayed_request_leaves_unused_lease` makes up to ten attempts. It failed in 8 of 8 runs.
- Each SQLite checkpoint that a quota refuses left a visible recovery copy, which is no valid database. The database is intact, and the copy is now only listed.

### Changes of the checker

| It now accepts | Because |
|---|---|
| A database's commit that waits up to 30 s while its office keeps changing it | File sets say so. This explains the first row of "Still reported". |
| The effects of an outage that only the offline marker shows | `offline-marker` reports that outage once. |
| A LibreOffice save that is refused after another office got the lease more than 1 s after its close | The table of closed files |
| An empty document after a creation whose write failed, or beside the open handle of a save that a quota refused; an open of a save that was superseded before its commit | They were gaps in the checker. |
| A journal's listed copy with its database's suffix; a single member of a shared model from a failed filer; a directory that was renamed in an outage and used under its former name | Documented limits |

A review narrowed six of these exceptions, each with a case in `rules_test.go` that the former checker accepts. The three kept records of the last batch have the same findings as before.

| It accepted | It accepts now |
|---|---|
| The effects of an offline marker during the fault of a hub node, a standby or the object store, although no rule reports that marker | Only those of a marker that `offline-marker` reports |
| The former name of a directory, once another office had used it at any later time. An undone rename or removal thus excused itself. | Only a use before that office must have seen the change |
| A transaction as kept if it was only in the corrupt copy of a refused write | Only in an intact database or copy |
| An empty document in a write-open up to 10 s after a later commit | Only in a read |
| A malformed database after a failed `COMMIT` in any journal mode | Only in a query in WAL mode |
| Any error of SQLite under a quota | Neither `SQLITE_BUSY` nor `SQLITE_READONLY` |

Two remain wider than the manual, because the record lacks the times of single calls. LibreOffice's second counts from the start of its save, and not from the removal of its owner file.
A database's commit may wait across pauses of 2 s and for any user of the office, and not only 0.3 s for one. They can hide a refused save or a late commit, and no loss.

### Planted losses

Each rule rejects a planted record in `rules_test.go`. Two builds with planted bugs also ran the load for 4 minutes.

| Bug | Findings |
|---|---|
| The standby forgets the writes in its memory | 23 of `unflushed-write` |
| Blocks are ignored | 43 of `user-block` |
| A revert ignores a colleague's later save | 8 of `revert` |
| A quota refuses nothing | 2 of `quota` |
| A burst takes 512 leases for each name | 3 of `leases-ahead` |
| The members of a set commit apart | **None.** No cut fell between two commits in that run. |
| The hub makes no conflict copy | 7 of `P1-durable`, 17 of `unflushed-write`, 4 of `database` |
| In that build, the holder ignores its term, and a new leader forgets a session's rest | 1 of `P3-write-open`, 112 of `offline-marker`, and **none** of the rules for P2 and P4 |

So I also checked the records of ac1c9747 against a wrong term. Twice the real one stands for early regrants, and gave 38 findings of `P4-idle-lease` and 10 of `P2-P4-exclusion`.
With 6 s instead of 10 s, one record gave 39 of `P2-expiry`. The load makes few regrants of a file that is still open.

### After the last fixes

`scripts/audit.sh 3bad1cd6 8 7` ran on an otherwise idle machine: 56,667 saves, 22,083 transactions and 426 faults.
Seven clusters had no finding. One had six of `leases-ahead`, for four unchanged files whose leases an office kept. That is the symptom of the two open bugs about unused leases; these six were not traced to either.
The checker with its narrowed exceptions gives the same result.

### Attacks outside the load

| Target | Method | Result |
|---|---|---|
| [Staged saves](set-versions.md#staged-saves) | 13 saves of 2,600 files in three directories, with collection every 5 s and a retention of 1 s. In 11, the link, the hub or filers failed at a random moment of the commit. | Each reader with the lease saw one whole save, and the last was never lost. `fsck` passed in the second of two runs; the first reached its timeout. |
| The import of a geodatabase | 14 kills and pauses of the importer or the hub | Always whole. Before b6b17f9a, the same script found two thirds of one. |
| The kernel's pruning of nodes | 54 regression scripts on a build that prunes every 150 ms | All passed. |
| An office that a share excludes | The mount, an earlier directory descriptor, a symlink, renames, `.snapshots`, `download` and SMB; also after a failover in an outage | All refused. A file that was moved into the share keeps its earlier versions under its former name. |
| `end-session` from another office | The holder's link is cut, and its user closes and reopens the file before it returns | It ended the later session, whose saves became copies. That has since been fixed. |
| `TestLoadedTableEqualsTheTableInMemory` | Review of its weaker condition | It matched the product's change, but left lower fences unchecked. It now checks both directions. |

### Not traced

The starved runs have further findings, all of rules with a time limit or without a loss. I traced samples: a pause of seconds between two members of a set, which then commit apart;
a write-open that returned 40 s after its call, on a branch; a commit that took more than 5 s before an outage. The others were not traced one by one:
48 missing documents, 41 refusals, 67 failed saves, 7 visible copies of databases and 2 needless copies.
Their 242 offline markers have no injected cause. No run with enough CPU time had any of these.

### Open in the last batch

It has 122 findings, none of a rule for P1 to P5. Every acknowledged save and transaction is in its file or in a copy.

The records of clusters 1, 3 and 4 were kept, and only the reports of 2 and 5. From minute 30 to 37, the median lookup of the offline marker took 7 to 72 ms, against 1.5 to 5 ms before.

| Rule | Findings | Verdict | What the record shows |
|---|---|---|---|
| `database` 60, `database-access` 1 | 61 | Product | A WAL database in continuous use [did not commit for two minutes](#a-database-that-stayed-uncommitted). The hub then failed for longer than the term. |
| `database` 7, `database-access` 8, `database-read` 3, `conflict-cause` 1 | 19 | Starved node | One office saved them all within 5 s, while its documents' commits took up to 8 s. A cut began 6 s after the last. A pause of the object store and the failure of both filers then kept it from committing for 40 s, so the leases had expired. The checker allows a commit 5 s. The queries ran after the regrant, and the transaction that they missed is in a copy. |
| `database` 2, `database-access` 2, `conflict-cause` 1 | 5 | Starved node | The same in two other offices: commits took over 6 s, and both filers or the whole hub failed 5 to 8 s after the save. I traced one database and the document. |
| `leases-ahead` | 7 | **Product, open** | A viewer had two parts open when a lone filer failed. Its partner, which was out of sync, lacked their heads when the hub listed the leases, so `inferRequestedKey` took them for an edit's. The office then took them back after each view. `stale_standby_keeps_viewed_lease` repeats the first step. |
| `leases-ahead` | 6 | Checker | The checker ends a lease without a logged release at the next grant. In two cases the audit log also lacks the following grant, whose release it has, and all hub nodes were killed 3 s after the first grant. The other four, whose log was not kept, each end exactly at the next grant, and the hub was killed 5 s after their office's link returned. |
| `file-set` | 1 | Documented limit | The client's calls [stalled between two members](#half-of-a-save) for longer than the wait. |
| `namespace` | 1 | Documented limit | Another office moved an entry into an empty directory 0.4 s before a cut, and the cut-off office renamed that directory. The checker misses that after a second rename. |
| `conflict-cause` | 1 | Checker | The saver knew an older version, and its save shared 49 kB with that one and nothing with the replaced one, so the copy is rightly visible. That misses the threshold of `mayUndoEdit` by 3%. |
| `database` 9, `database-access` 1, `conflict-cause` 4, `final-call` 2, `offline-marker` 5 | 21 | **Not traced** | Clusters 2 and 5. All lie in the starved minutes. Five are one office's saves within 7 s, nine are of one WAL database within 14 s, and the markers lie within a second. |

The databases' commits in the second and third row may also have waited for the serial uploads of the first. The record cannot tell.
The lease of the viewer is not fixed: returning each listed lease without a known head would also return those of edits that only the failed filer has.

#### Half of a save

The conflict records have the save time of each member. Times are minutes and seconds.

| Time | Event |
|---|---|
| 36:22.680 | office1 saves the first member over SMB. |
| 36:22.761 to 23.122 | None of that office's SMB calls returns. Four, of two users, then return within a millisecond; two are mere lookups. Calls on its mount return meanwhile. |
| 36:23.583 | It saves the second member. |
| 36:23.798 | The object store fails. No document that the office saved after 22.102 commits before its link is cut at 36:40. |
| 37:05.980 | The hub revokes the lease. office3 gets the first member new and the second old. |
| From 37:25 | office1 returns and gets the set back. The rest of its save is applied, and office3's edit, made in an outage of its own, becomes a whole copy. |

Only the second member has a record of the lost lease, so the two were separate commits, and no other office asked for the set between them. The record lacks the time of the first write to the second member.
But the stall of 0.36 s began 0.08 s after the first save, and [a member waits 0.3 s](../docs/file-sets.md#while-the-link-works). On the real programs, with all members open and no fault,
pauses of 0.1 and 0.2 s gave one save, and pauses of 0.45 and 0.9 s two commits. `paused_save_commits_a_prefix` has the same limit for a shapefile.

Neither the product nor the checker was changed. A longer wait while other members are open would make this rarer, but GIS programs keep them open for hours, so it would delay each of their commits,
and an outage would turn more of them into copies. That trade-off is not measured.

#### A database that stayed uncommitted

The last transaction in the original ended at 32:10, 30 s after the first of that lease, so the first wait ended on time. The rest reached the hub after the outage, in two commits of 79 and 39 versions.
Two users took turns, so almost each transaction was a version. The filer [uploaded such versions one after another](bugs/database-versions-delay-commit.md), which is fixed.

The record has no commit times of databases, so the shares of the two minutes are unknown. The object store was also paused for 14 s from 32:17, and documents then took up to 52 s.
The next save's wait of 30 s begins only when the commit before it has ended. That is unchanged.
