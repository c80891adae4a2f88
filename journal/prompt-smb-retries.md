# Samba's second

## Problem

In `failover --victim filer,hub --smb --offices 6 --opens 1200 --duration 60s --mean-size 300kB --users 30`, 30 of the 45 slowest write-opens took 1.0 to 1.3 s, and were nowhere near a failure.
Their connection had other work, so the mount [had answered `EAGAIN`](safe-defaults.md#a-hand-off-and-the-clients-other-requests), and Samba had repeated the open on its timer of one second.
An open whose grant brings a new version always paid that second.

## Options

| Option | Verdict |
|---|---|
| Block the connection for an ordinary lease move | Built earlier. The client's other requests waited 0.4 s. |
| Write a record into `locking.tdb` for Samba to watch | Not built. It needs the whole format of each version, and an error makes smbd panic. |
| Open a handle without rights just before the `EAGAIN`, and close it 10 ms later | Built. It misses a save by rename, after which the path leads to another file than the one that Samba watches. |
| **Open that handle when the wait begins** | Chosen |

Samba watches the file's record if there is one, and repeats the open at any change. The repeated open blocks again until the connection has other work. So nothing has to report the end of the hand-off.
The pause grows with the wait, to a sixteenth of it.

| One run each, on a busy machine | Before | Just before the `EAGAIN` | Chosen |
|---|---|---|---|
| `BenchmarkLeaseMove`, busy connection; an idle one takes 412 ms | 1,020 ms | 416 ms | |
| `turns --smb`, median beyond the round trips, after a save in place | 1,173 ms | 189 ms | 160 ms |
| The same after a save by rename | 1,603 ms | 1,624 ms | 621 ms |

Samba 4.22 took 418 to 424 ms. The longest other request took 4 to 7 ms, and 20 ms while the filer's connection was being made.

**Cost.** One more smbd process, and an SMB open and close for each write-open that waits.

**Left.** The second remains for a new name, which has no record, beneath a directory whose mode excludes `leasefs-health`, and where a client must first drop its cache.
