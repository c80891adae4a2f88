# The requests of a small SMB operation

## Problem

A save of 50 kB by rename took 3.6 times default Samba's time, and a write-open and read 3.8 times. The save makes 68 FUSE requests, and [the roofline](save-rooflines.md) said that 2 times needs at most 25.

## Where the time goes

I matched `strace` of smbd with the kernel's FUSE tracepoints, and timed each handler and each call to the standby. These are medians for one save, on an idle virtual machine with 32 cores, before writes were [held in memory](held-writes.md):

| Part | Count | Each | Sum |
|---|---|---|---|
| Waits for the standby: a confirmation at the creation, and an fsync for the write, the flush, the write time, two renames and the deletion | 7 | 0.55 and 0.95 ms | 6.3 ms |
| The filer's own work in those requests | 7 | 0.2 to 0.7 ms | 3.0 ms |
| Listings of streams and the close, which read `/proc` and Samba's tables | 5 | 0.18 ms | 0.9 ms |
| All other requests, with the wake-up of smbd | 55 | 0.02 to 0.15 ms | 3.2 ms |
| Samba, its client and their wake-ups; default Samba needs 6.5 ms in all | | | 8 ms |

**The roofline's guess was wrong.** It charged 0.18 ms for each request. The 55 cheap ones cost 0.06 ms each here, and 0.02 ms on a busy machine, whose cores need no wake-up.
Without any of them a save would still take 2.8 times Samba's time. Samba's time and the seven waits alone make 2.0.

## Why the count stays

Stock Samba makes these calls whatever the file system answers, and Linux caches no extended attribute of a FUSE mount.

| Requests of a save, with Samba 4.17 | What would remove them | Why not |
|---|---|---|
| 15 reads and writes of DOS attributes, and 3 reads of a POSIX ACL before the writes | `store dos attributes = no` | It loses creation times, and puts the flags in the mode that local programs see. |
| 8 reads of a Windows ACL, 4 listings of streams | A cache inside smbd | It would be C. The mount also learns from those reads what Samba has checked. |
| 9 for the stored spelling of a missing name | `case sensitive = yes` | Wildcards become case-sensitive. |
| 8 lookups of missing names | Negative entries in the kernel | It saves 2, because the kernel repeats the lookup for a creation or a rename. Such an entry also hides other spellings. |
| 8 `GETATTR` | No `default_permissions` | Samba calls `fstat` after those changes anyway. |

Samba 4.22 makes about 80, because it looks the destination of a rename up three times.

**`GETLK`** precedes a read or write only if the client has no SMB lease: with one, 5,400 writes made none. So it affects go-smb2, and not a caching client.
`strict locking = no` removes it, and with it the enforcement of byte-range locks. It changed 2 MB in 4 KiB writes from 3.4, 3.8 and 3.8 times Samba's time to 3.8, 3.7 and 3.5.

## Changes

`smb-saves` and `netbench --clients 1 --operations 4000`, in times default Samba's time. Each row compares three alternating runs on such a machine. The rows are from different hours.

| Change | Measure | Without | With |
|---|---|---|---|
| A write-open's fsync overlaps its confirmation (ad2a4817), and requests read less of `/proc` (c4cfacb9) | Write-open and read | 3.6, 3.8, 3.9 | 3.4, 3.2, 3.5 |
| The same; only the second commit affects it | Save by rename | 3.6, 3.7, 3.6 | 3.4, 3.4, 3.4 |
| The response to that fsync is the confirmation (989e19e6) | Write-open and read | 3.4, 3.6, 3.2 | 3.0, 3.3, 3.2 |
| A worker of an exported mount polls for 1.5 ms instead of 0.3 ms (ce7abf7e) | Save by rename | 3.4, 3.4, 3.4 | 3.1, 3.2, 3.1 |
| | The same, in a noisier hour | 3.3, 3.5, 3.5 | 3.4, 3.1, 3.5 |
| | 2 MB in 4 KiB writes | 4.1, 3.7, 4.3 | 3.4, 3.8, 3.8 |
| | NetBench | 5.7, 5.6, 5.3 | 5.1, 5.4, 5.3 |
| | Write-open and read, both hours | 3.2 to 3.7 | 3.3 to 3.8 |

The poll now outlasts the client's round trip, so the first request of its next operation wakes no thread. It costs up to one core while SMB requests arrive less than 1.5 ms apart.

Reading `/proc` was 22% of the handlers' CPU time. Raw system calls in place of `os.ReadFile` gained only 7% of a scan, since the kernel does most of the work.
So a rename first tries the descriptor that matched last, and the close of an accepted deletion scans nothing. With `FILE_DELETE_ON_CLOSE` it still scans all descriptors of the connection.

A write-open now trusts the standby's latest clock reading. A review found that an overtaken response could set that back, so only a later reading replaces it.

## Not kept

| Option | Result |
|---|---|
| `aio write size = 16384`, so that smbd's main thread makes small writes | 3.6, 3.6 and 3.4 against 3.4, 3.8 and 3.8. A waiting write would stall its connection, and its reply would precede a lease break. |
| Do not wait for the write time that Samba sets at a close after a flush | Not built. It would save 1.1 ms, or a WAN round trip without a standby. The client is told that time, and the mount cannot tell the call from a client's own change, which must be durable. |
| Connect the filers without the emulator's process | Only to attribute its cost: a save took 3.3, 3.0 and 2.8 against 3.4, 3.1 and 3.5, and a write-open 3.4, 3.1 and 3.1 against 3.8, 3.7 and 3.6. |

## What remains

With ten NetBench clients on a busy machine, a `GETXATTR` takes 0.14 ms instead of 0.02 ms, because it waits for the edge core's mutex. Reads of attributes and names are a fifth of the requests' time,
and writes, write-opens and closes nearly half. With 50 clients one filer serves 2,800 operations a second, probably because of [that mutex](mutex-handover.md).

## A second look, at `ca4ebc32`

No change came of it. `perf` sampled eight otherwise idle cores of a machine whose disk was shared, one run each:

| `smb-saves` | Times Samba's | Polling for requests | Sections under the mutex | Calls to the standby | The log |
|---|---|---|---|---|---|
| 50 kB by rename | 3.5: 31 against 8.9 ms | 30% of the primary's CPU time | 11% | 4% | 5% |
| 2 MB in 4 KiB writes | 4.5: 840 against 187 ms | 36% | 7% | 9% | Little |
| 20 MB in 1 MiB writes | 2.0: 130 against 65 ms | 13% | Little | Not separated | Little |

The cores were 85% idle, and the primary's largest part is its wait for Samba. So less CPU time cannot reach 2: the seven waits for the standby, and the hop of each write, stand in the way as above.
Each of those waits precedes a reply that the client does not repeat.

**The slowest saves of a peak are its largest files.** `morning-peak --smb --offices 10 --opens 600 --duration 36s --mean-size 2MB --users 20` on those cores had a median of 56 ms and a p99 of 245 ms.
The slowest two of 195 saves spent 223 of their 267 ms in writes, and 8 ms in the fsync. Saves under 1 MB had a p99 of 147 ms, and those above 10 MB a median of 164.
With 12 offices on six cores the writes were 1,482 of 1,896 ms. The benchmark's client writes 1 MiB at a time, at 6.5 ms each on idle cores, of which Samba and the client need half.
So 300 ms allow a file of 48 MB on idle cores, and the full-size tree has larger ones.
