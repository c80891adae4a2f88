# The mount point while nothing is mounted

A filer that is not serving must not accept saves under its mount point: they would succeed, on the local disk, outside the share. So the
node creates the directory just before it mounts, and removes it just after it unmounts.

I took that for complete. The first test that restarted filers under load, with root writing to the top of the share every 20 ms, put files
into the bare directory of both machines in its first run. The directory then could not be removed, and stayed open to further saves for as long as
the machine was standby. Ordinary users cannot write there, and Samba is stopped first, so only root is affected.

| Option | Outcome |
|---|---|
| Mode 0000 | Root ignores it. |
| The immutable flag | Stops root, but a killed filer leaves a directory that `rm -rf` cannot delete, and a gap after `mkdir` remains. |
| Mount elsewhere, and make the mount point a symlink | Closes the gap. The configured path is then not the one in the mount table, which Samba's set-up and the local cluster rely on. Not built. |
| **Move a directory that is not empty aside, and log an error** | Chosen. |

The gap of a few milliseconds remains, as it does for root on any Linux mount; it no longer grows, and nothing is hidden under the next mount. The load test
now writes in a subdirectory, which the bare directory lacks, and a separate test puts a file beneath the mount and checks that it is set aside.
