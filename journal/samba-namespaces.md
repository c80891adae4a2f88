# Running Samba in its own namespaces

Stock Samba assumes that it owns the machine. Five things followed from that, all found by reading its source or by a first failure:

1. It needs a Unix account for every user, and the UID and SID must be equal in all offices, or a replicated ACL means something else there.
2. It changes to the share's directory as the user. A cluster under `/root` or `mktemp -d` has a parent of mode 0700.
3. Its sockets live under its state directories, and a socket address has 108 bytes.
4. `samba-dcerpcd` detaches itself, and a connection's process survives `kill -9` of its parent. A leftover `smbd` keeps the port.
5. `glusterfs_fuse` calls `stat` on every mount of the machine at each tree connect, so one paused filer would hang the others of a local cluster.

| Option | Why not, or result |
|---|---|
| `useradd` on the host | Changes the machine of somebody who only ran `dev up --smb`. Solves 1 only. |
| `username map` onto `nobody` | One UID for everybody: no ACLs, and no names in conflict copies. |
| `nss_wrapper` | One more package, meant for tests. Solves 1 only. |
| `Pdeathsig`, or Samba's exit on end of input | Covers the parent, which then signals its group. It misses `samba-dcerpcd`, and everything if the parent is killed too. |
| **A mount and a PID namespace** | Solves all five. Needs root, which Samba needs anyway. |

The namespace's first process is `cat` on a pipe from the edge. When the edge ends in any way, so does `cat`, and the kernel kills the rest.
Daemons are started from a thread that enters the namespaces and is then discarded, so no helper program is needed.

`/etc` is a tmpfs of symlinks with three generated files. A bind mount on `/etc/passwd` alone looks simpler, but the kernel detaches it when the host
renames a new file over that name, as `useradd` does.

Local users are in a generated `smbpasswd` file, whose RIDs are `2 × UID + 1000`, under one constant domain SID. `tdbsam` allocates RIDs in order
of creation, which differs between filers.

## What went wrong

- `interfaces = 127.58.1.2/32` gave a panic at start. Samba takes an address equal to its own network address for a network, and finds no interface
  in it. The unit test used 127.0.0.1, which matches `lo`, and passed. It now uses 127.0.0.2.
- I sent change notifications to `private/msg.sock`, as upstream documents. Debian patches that to the lock directory. Both are now one directory.
- All SMB times were rounded to seconds. Samba infers the resolution from the times of the share's root, and a new root's were zero. Only
  smbtorture's `streams.attributes2` noticed.
- Bob could not save Alice's drawing. For a file without an ACL, Samba's default gives `DELETE` to the owner only, whatever the mode, and every save by
  rename needs it. `default acl style = everyone` would let any user take ownership of a file of mode 0600. The mount now derives a descriptor from
  the mode. My first one named the owner by a Unix SID, and three tests of `smb2.acls` failed.
- A save became a recovery copy although nobody had disconnected. Samba closes a disconnected client's files as root, and I took every such close for that. But listing
  the server's shares, as Explorer does, makes the connection's process start `samba-dcerpcd`, which inherits the open files and closes them as root. No test had
  browsed while editing; I found it by asking who else could send that request. Only the process that opened a file counts now.

## Change notification

The mount raises no inotify event for another office's change. Touching the file through the mount would make the edge a client of its own mount,
take the lease, and still miss recursive watches. The edge instead sends `notifyd` the datagram that `smbd` sends. That format is internal to Samba;
a test with `smbclient notify` fails if a release changes it, and the only loss would be the notifications.
