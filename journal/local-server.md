# A filer against a local file server

Four scenarios of `leasefs-bench` time one office at 100 ms and, in the same run, a directory on the same disk that default Samba serves with signing:
`netbench`, `shared-directory`, `listings` and `write-handles`. The client is go-smb2, which caches nothing.

All figures are single runs on one virtual machine with 8 cores and one disk. It also ran the standby, three hub nodes, the link emulator and the clients.
Default Samba's own time varied by up to 50% between runs, so smaller differences show nothing.

| Scenario | fd041ae | ecef5b6 | Target |
|---|---|---|---|
| `netbench --operations 2000`, times slower with 1, 10 and 50 clients | 4.1, 8.6, not run | 3.5, 7.6, 9.5 | 2.5, **missed** |
| `shared-directory --cycles 4`, p99 save | 1.15 s | 0.96 s; 0.13 s with 75 clients | 0.3 s, **missed** |
| `listings`, `ls -l`, times slower | 27, with 20,000 entries | 3.1, with 200,000 | 5 |
| `listings`, 5,000 over SMB, times slower | 3.3 | 3.4 | 1.5, **missed** |
| `write-handles`, an open and close alone; a second with 32 threads | 2.2 ms; 1,300 | 2.3 ms; 2,000 | 1 ms; 10,000, **missed** |
| `write-handles`, time per open in the first and the last fifth | 2.3 and 5.2 ms, of 3,000 | 2.3 and 2.3 ms, of 10,000 | Constant |

The first 2,000 operations are the trace's write-heavy start. The machine's limit of 20,000 descriptors ruled out 25,000 handles.
Before any change below, an earlier run of `write-handles` gave 1.3 ms and 3,000 a second, and was already linear up to 15,000.
That build and ecef5b6, run in turn with 3,000 files, both took 1.9 ms, and made 3,100 and 2,700 opens a second.

## What helped

**`ls -l`.** It asks every file for an SELinux label and a POSIX ACL, and the kernel caches neither. After one `ENOTSUP` it stops asking on that
device. In the same step a lookup came to read its catalog entry once instead of twice, and a listing is merged instead of sorted again. I did
not time these separately.

**Open files in heartbeats.** Any change resent a shard's whole list, which also ended at 4,096 files. The filer now remembers what the shard has, and
repeats one update of differences until it is acknowledged. If the shard returns another serial, as a new leader does, the list starts again.
A log of changes would save the scan of the edit sessions, but grows with every open and close; a difference omits the files that were closed
within the second. Opening 15,000 files sent 7.2 MB before, and 10,000 sent 1.0 MB after.

**`statfs`**, which is 3% of the NetBench trace, sorted all open files under the mutex. It takes constant time now.

## Where the time goes

I timed each request in a copy of go-fuse. One client's first 10,000 NetBench operations took 17.4 s against 3.9 s, on a shared machine with 32 cores:

| Part | Time |
|---|---|
| 4,800 requests that can wait for the standby: write-open, create, write, flush, fsync, rename, unlink, setattr | 5.1 s |
| The other 37,000 handlers, of which 19,000 are GETXATTR | 1.5 s |
| 20 waits for a lease | 2.1 s |
| The rest: the two thread wake-ups of each of 41,000 requests, and Samba's extra modules | 4.8 s |

In the shared directory, a save holds the kernel's lock on the directory for a create, two renames and a deletion. Each waits about 3 ms for
the standby, so with their lookups the directory manages about 60 saves a second, and 150 clients ask for 75. The p99 is that queue.
[Taking the waits for leases out of the lock](directory-lock.md) changed nothing here, because these saves need no new lease.

## What did not help

With ten clients a GETXATTR waited 0.53 ms for the file system's mutex, whose holders used only a third of a core. I took that for the limit. It is
not: when those waits shrank, the waits for the standby grew.

| Change | NetBench, 10 clients with 3,500 operations | p99 save | Listing 3,000 over SMB |
|---|---|---|---|
| None | 18.5 s, 19.5 s | 0.71 to 1.16 s | 252 ms |
| Extended attributes cached outside the mutex (b06f0a8, removed in ecef5b6); a GETXATTR took 0.13 ms | 19.2 s | 1.15 s | |
| And the mutex spins for 200 µs | 21.1 s | 1.20 s | |
| And `GOMAXPROCS=16` | 17.1 s | 0.81 s | |
| `GOMAXPROCS=24` alone | 18.4 s | 1.01 s | |
| `GOGC=400` | | 1.68 s | |
| Two idle readers of `/dev/fuse` instead of nine | | 1.79 s | |
| `smbd async dosmode = no` | 16.2 s | | 443 ms |
| And a reader that polls `/dev/fuse` for 150 µs | 13.8 s | | 194 ms |

Only the last row is a clear gain, and default Samba was also 19% faster in that run. It needs a request loop of our own, and spends a core while
requests arrive. The listing would still be 2.9 times slower, because of one GETXATTR for each entry. I left it out.

[Later work](small-operations.md) built that loop, and counts the floor of each operation.

## Not tried

- No confirmation by the standby when a temporary file is created. That is a sixth of a save's time under the directory's lock.
- Waiting for the fsync of a rename outside that lock, so that the renames of one directory share an fsync.
- A cheaper test for the other members of a file set. Its reads of absent names are 13 to 16% of a write-open's CPU time.
