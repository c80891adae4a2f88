# Shared checkpoints for SMB writes

## Problem

Without a standby, at 250 ms and 50 Mbit/s, `smbclient` copied 30 MB over a document, timed out after 21.9 s, and left its first 25,165,824 bytes.
Every FUSE write of Samba waited for an upload and for an update at the hub, 0.88 s for each MiB.

The first guess was that concurrent writes only had to share a checkpoint in `vfs`. They never arrive concurrently. The kernel holds the inode's lock during a direct write,
and splits a write into requests of 256 pages, which it sends one after another. So `smbclient`'s write of 8 MiB took eight or nine checkpoints, while its next write waited.

## Options

| Option | Verdict |
|---|---|
| Reply before the write is in two places | Rejected. A client without dirty pages reports a successful close after a failover. |
| `FOPEN_PARALLEL_DIRECT_WRITES`, and one replication of a node at a time | **Built.** It helps only within the file's size, because the kernel serializes writes that extend a file. |
| One checkpoint for each SMB request | **Built.** No FUSE request says that it is the last of its call. So a request that is large enough to be a part gets a short count and no checkpoint, and Samba then writes the rest. |
| Read the call's length from `/proc/TID/syscall` | Not built. It needs ptrace rights, and has no answer while the thread runs. |
| Samba's `sync always`, with the checkpoint in `fsync` | Not built. The filer could not tell that `fsync` from a client's flush, which is a save. |
| Samba's `vfs_commit` | Not built. It syncs in the thread that serves the whole connection. |

`throttleWrites` no longer runs for remote writers, whose checkpoints are their back-pressure.

## Results

One run each, without a standby, at 250 ms and 50 Mbit/s, on a shared machine. The bytes were compared.

| Load | Before | After | Gained by |
|---|---|---|---|
| `smbclient`, 30 MB | Timeout after 21.9 s | 9.1 s (the link needs 4.8 s) | One checkpoint for each request |
| `smbclient`, 2 GB, with its timeout of 20 s | Not run | 454 s (the link needs 320 s) | The same |
| 32 concurrent writes of 32 KiB, within the size | 23.9 s | 1.0 s | Parallel writes |

With a standby, three alternating copies of 100 MB ran at 127 to 156 MB/s before, and at 256 to 266 MB/s after.

## Costs

- A client that extends a file with small writes still waits for one checkpoint for each.
- The last page of a large write is one more FUSE request.
- An open that uses the page cache waits until the parallel writes in progress have returned.
- A write's durability depends on Samba repeating a short write. `TestWholeAcknowledgedWriteSurvivesAFailover` checks that.

No test was changed. The new ones are in `test/smb/checkpoint_test.go`.
