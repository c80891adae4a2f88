# A lease move directly after a save

## The problem

A move costs two round trips: the waiter's and the holder's. Directly after a save, the holder added serial round trips of its own: one to upload, one to commit,
and after a save by rename one to ask for the history of the replaced version. The waiter then needed another to fetch the new bytes.
At 250 ms, the slowest open of a small file took 1.3 s.

The floor does not change with a save. The packs, the commit and the release all travel in one direction, and only their order at the hub matters.

## The decision

The holder sends all three without waiting, and the hub orders them.

| Message | Waits at the hub for | Field |
|---|---|---|
| The commit of a shared or awaited name | Its last packs, as a write-through record does | `CommitRequest.awaited_pack_ids` |
| The release | An outcome of each commit in flight. Without one it fails and has no effect | `LeaseRelease.after` |

An [earlier design](term-and-early-return.md) rejected this release, because the office would surrender the lease of an uncommitted save. The filer now keeps
the lease in a third state. It serves no open, but it still fences the commits that the release names, and the filer reclaims it after a restore of the hub.

Three smaller changes remove the other waits:

- The hub pushes the holder's uploaded chunks and the committed version to the waiter's recall poll. They used to ride on the acquire response, which the waiter had to request again.
- The filer remembers its own recent saves, so a save by rename asks the hub for no history.
- An awaited upload uses steps of 512 KiB, and each step's root has shortcuts to its new chunks. The waiter fetches a step together with its index.

Samba's retry after 1 s is [a separate matter](prompt-smb-retries.md).

## What each change gains

`turns --turns 15` with 8 to 10 offices at 30 to 250 ms. Each figure is the median / maximum of one run on 32 cores, at a load of 100 to 200.

| Whole open directly after a save, ms | In place | By rename |
|---|---|---|
| Serial (`657f6475`) | 532 / 745 | 936 / 1,332 |
| Release behind the commit, contents pushed | 25-34 / 119-147 beyond the two round trips, from 183 / 461 | 822 / 1,191 |
| No history request | | median 652 |
| Commit behind the packs | 372 / 728 | 355 / 589 |

| `hand-off --rounds 3`, median in s | 1 MB | 8 MB | 20 MB, `--uploads 80MB` |
|---|---|---|---|
| Floor | 0.36 | 1.48 | 3.4 |
| Release behind the commit | 1.22 | 2.36 | 4.64 |
| Commit behind the packs | 1.06 | 2.38 | 4.74 |
| Smaller steps with shortcuts | 1.14 | 2.18 | 4.21, 4.40 |

Only the last row of the second table is a gain above the noise. With all changes, 40 MB beside `--uploads 160MB` went from 8.50 to 7.48 s, against a floor of 6.6 s.
The remainder is nearly constant, so it matters less as the file grows.
About 250 ms of it is the saver's recall of the backup's name, and 120 ms its wait for the lease of the file set.

## What failed

The simulation found four faults in the release before it ran on a real system:

- After a restore of the hub, the resynchronization waited for the release, and the release for a commit that needed the resynchronization.
- The release of a directory lease dropped a name that a commit in flight still needed.
- A repeated commit took its waiting lease for lost.
- A companion's commit carried fencing number 0 and was repeated forever.

The mutations `release-overtakes-commit` and `commit-overtakes-packs` remove the two waits at the hub. The simulation detects them after 14 and 11 seeds.

Two attempts were dropped. Carrying a small pack inside the commit would have been a second mechanism beside the awaited packs. Committing the removal of any
name that the office had made itself without delay gained nothing; only a backup that the same group made is now exempt from that delay.

## What remains

In a peak over SMB, the two slowest of 131 moves took about two of the waiter's round trips more than their ideal. Both were in one office's first 4 s. They were not traced.

Two runs of that peak on a machine whose disk stalled for seconds each had one wrong refusal, at `657f6475` and with these changes. Three runs without stalls had none.
The suspected cause is a kernel release that arrives more than `MaxHandOffDelay` after its flush, so that the holder still counts the file as open. That is not confirmed.

A later attempt froze the file system of a whole cluster repeatedly, with a build that logged the origin of each refusal:

| Load | Stalls | Wrong refusals |
|---|---|---|
| A peak over SMB with 3,000 write-opens | 2.5 s | None |
| Two offices take turns on 24 files, over SMB and the mount; 2,390 edits | 1 to 6 s | None |
| The same; 1,094 edits | 1 to 12 s | 9, after stalls of about 8 s. Each was `EROFS`, because the hub found the holder unreachable |

So the suspected cause did not show. In the long stalls the holder's primary had also stopped answering its standby, and a new epoch followed. Its office was then rightly unreachable, which the benchmark counts as a wrong refusal
because it has injected no fault. The errors of the two original runs were not kept, so that they had this cause is inferred.
