# An audit from outside

The tests were written with the code, so they share its assumptions. This audit used only the promises, the README and
`docs/`. Throwaway Python scripts drove `leasefs dev` clusters through the mounts, `smbclient` and the commands, logged
file operations with their results, and compared the offices' trees with the expected ones. Clusters had one to three
offices, terms of 3, 5 and 10 s, and round trips of 40 to 250 ms. The machine was overloaded, so the times are rough.

The audit began on `e19cc73`. The rows marked "both" were repeated on `177dd20`, after the fixes. Each scenario ran one to
three times. No acknowledged save was lost, and no two offices held a valid lock at once.

## What was checked

| Claim | How | Runs |
|---|---|---|
| P1 | A save, then at once `kill`, `pause` or `wipe` of the primary, the standby or a hub node. An 8 MB save, `kill`, `wait-committed`. Cut, save, kill one or both filers. All hub nodes killed. A write-through save, then the primary wiped and the old standby started. | both |
| P2 | With a file open in one office, another tries open, truncate, unlink, rename from and onto it, chmod, utime and another letter case. Three offices increment a counter, and race `O_EXCL` and `mkdir`. The lock across a failover. | both |
| P3 | Write-opens in turn after appends, saves by rename and `sed -i`; after delete and recreate; after a directory is moved and recreated; just after `heal`. The stale label, the `:version` stream and the status file in an outage. | both |
| P4 | Write-opens of 11 files polled during a cut: the first grant came 5.9 to 6.1 s after the cut, with a term of 5 s and a wait of 6.36 s from the last renewal. Both filers paused: 12.5 s for a wait of 12.47 s, and 6.3 s for 6.36 s. | both |
| P5 | Saves past expiry in place, by append, by rename and through `.bak`; a first save after `heal`; a save closed before expiry; an uncontended save; an editor without a handle; colliding new files and directories; `end-session`. | both |
| Races | An open file renamed; `a` to `b` against `b` to `a`; two directory moves that would form a cycle; a move between directories in an outage; work for a removed directory; a colleague edits a growing conflict copy; a save to a path that leads to another entry. | both |
| The mount | 28 odd names, 255 and 256 bytes, non-root users. `cp -a`, `rsync`, `tar`, `git`, a sparse 5 GiB file, `mmap`, extended attributes, nanosecond times, a read handle that keeps its version. | both |
| SMB | Sharing violations for put, delete and rename; case and normalization; a stream; an Excel save; a killed client; failover; no guest access. | both |
| Commands | `locks`, `stat`, `history`, `restore`, `conflicts list` and `resolve`. | both |
| The local cluster | 30 invalid command lines. `down` and `up` with 244 files, and with an uncommitted save. MinIO as the object store, also frozen. A LAN cut, then the WAN too. A lock held for two terms during a 40 MB upload at 250 ms. One office, one hub node, one shard. `leasefs demo`, which took 20 s. | once |

## Findings

| | Finding | Outcome |
|---|---|---|
| 1 | After a takeover by a machine that was not in sync, a user's first read and save of another office's file made a conflict copy, also for new files and after a restart. | Narrowed. The lost records matter only for a file with older versions, and only for 7 days. The repro passes; a needless copy is still possible within those limits. |
| 2 | An open file that was renamed did not commit until it was closed, and `wait-committed` hung. So it did after an unlink. | Fixed and rechecked. Other offices still see an unlinked open file until it is closed. |
| 3 | Another office moved and recreated a directory while a cut-off user had a file open in it. Her save by rename then became the head in the new directory, and the new file became the conflict copy. | Fixed and rechecked: her save is the copy. |
| 4 | After `close` and `wait-committed`, the office that had lost its lease showed its branch for a few more seconds. | Fixed and rechecked. |
| 5 | The first operation after a cut that needs an unleased name blocks for 4.6 to 5.5 s. That uses up a term of 3 or 5 s. | Kept: the wait must outlast a hub election. |
| 6 | A file that was just created and closed gives `ENOENT` in another office until it commits. | Kept: P3 starts at the commit. |
| 7 | After a case-only rename, Previous Versions over SMB does not find the older versions. `.snapshots` on the mount does. | Open. |
| 8 | After an outage or a failover, `cat` and then an overwrite keeps the other office's version as a conflict copy. `for-engineers.md` did not say so. | The behavior is intended. The page was corrected. |
| 9 | Blind overwrites that alternate between offices or users make a conflict copy each time. `git` leaves such copies of `COMMIT_EDITMSG`. | Intended: they look like an editor without a handle. |

Two reports were the audit's own mistakes. A conflict copy seemed to outlive `conflicts resolve`, but `--directory` had sent
the command to `office0` although the path was in another office's mount. An unsynced write seemed to become the head in
a failover, but the script had started a child process, whose inherited descriptor was closed and so acknowledged the write.

## Not checked

Clock faults, power loss, full or corrupt disks, packet loss and one-way cuts; the default term of 30 minutes; garbage
collection, pins, import, export, `fsck` and hub restore; enrollment, the console, keepalived, NT ACLs and Active
Directory; `dev up` without root; a client that disconnects in mid-write; races that need a crash at an exact protocol
step; every speed claim.
