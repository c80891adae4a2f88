# Safe defaults

The warnings in the operator's pages and the configuration keys were reread with one question: what happens to somebody who skips this?

## Who gets in

| Warning or default | Now |
|---|---|
| "A new share is open to every user": any account of the domain | `smb.domain.groups` is required, and becomes `valid users`. Local users were always listed one by one. |
| "The kernel does not check Windows ACLs, so give shell access to administrators only" | The mount and the commands check them. |
| Samba creates files with mode 0666, so any service account of a filer could change them | An exported mount admits root and the listed users' UIDs. `smb.admit_unix_accounts` restores the old rule. |
| SMB signing was the client's choice, which admits relayed logons | Required |
| The S3 credentials file and the console's key could be world-readable | Refused, like the other secrets |

Options for the share that lost: a root of mode 0770 locks out domain users, whose groups the filer cannot know, and changes released deployments
silently. A default of Domain Admins would lock everybody out at the failover of an upgrade. A required key fails in `config check`, or on the standby while the primary serves.

The mount does not know a Unix account's Windows groups. It therefore grants only what is certain and applies every denial.

Signing has a price. For 128 MiB through go-smb2 to leasefs, medians of three alternating runs: a read takes 0.37–0.38 s instead of 0.11–0.13 s, a write with
flush 0.52–0.55 s instead of 0.38–0.47 s. That is still about three times a gigabit LAN, and Windows 11 24H2 demands signing anyway.

## An empty object store

A hub node created its object directory if it was missing. Started before the shared directory was mounted, or with a path that was not shared at all, it claimed the
empty store and acknowledged packs that nobody else could read. Not creating the directory is no fix, because a mount point exists. A node now records
that the deployment has written, when it joins or after its first write, and from its next start refuses an empty store until the real one is back.

## Directory times

Tools that skip a directory with an unchanged time missed new files.

| Option | Verdict |
|---|---|
| Write the directory's inode with each change | Every save by rename would move the directory's lease, and need a second shard. |
| Keep the time in the hub's state | Old and new replicas would diverge during an upgrade, and local changes need a local rule anyway. |
| Take the newest save time of the entries | `rsync` sets a child's time after its parent's, which would overwrite the parent's. |
| Store in each inode when it got its name, and derive the time in each office | Chosen. Only this one was built. |

The derived time applies if it is later than the directory's change time, so `cp -a`, `tar` and `rsync` keep exact times in every office. A name that commits after a later one
adds 100 ns, since the time must change whenever the listing does. Two tests failed at first. `import --delete` advanced imported times, so an import's entries no longer count.
After `git`, two offices differed by 100 ns. That is by design, so the cross-office comparison now omits directory times, except after those three copying programs and an import.
`TestDirectoryTimes` compares them step by step.

Left: a name that arrives late and is older than a time that was set changes nothing. An import does not advance the directory that it goes into. `export` writes the stored time.

## A hand-off and the client's other requests

smbd serves a connection on one thread. An open either blocks it, or returns `EAGAIN` and is retried on a fixed timer of one second. The only earlier wake-up found in Samba's source is a
change of the file's share-mode record, which does not exist until somebody has the file open.

`BenchmarkLeaseMove`, 200 ms to the hub, three opens each, old and new in separate runs on a busy machine:

| Rule | Open, idle connection | Open, busy connection | Longest other request |
|---|---|---|---|
| Block for 0.6 s (before 5bb3639) | 0.41–0.42 s | 0.42 s | 408–409 ms |
| Never block (not built) | 1 s | 1 s | |
| Block until smbd has other work | 0.41–0.42 s | 1.02 s | 2–4 ms |

In one hand-off of 9 s, the longest other request fell from 596 ms to 8 ms. The filer duplicates smbd's epoll descriptor and polls it every 2 ms. Watching the socket alone would miss
finished asynchronous reads. If the kernel refuses the duplicate, the old rule applies.

The price is 0.6 s more for an open on a busy connection. It would have been a second for every file of a copy, because retries a second apart did not count as a burst. They now do,
and the fourth file has the directory lease.

Left: Samba cannot defer a rename, deletion or attribute change, so those still block for up to 2 s; the alternative is to fail them.

## Kept

| Subject | Why |
|---|---|
| Metrics without authentication | Off by default, and no label holds a file or user name. |
| Console | Off by default; it already refuses plain HTTP beyond loopback, and generates its password. |
| Admin socket of mode 0666 | Each method checks the caller that the kernel reports. |
| `http://` S3 endpoints | Never a default. Objects are encrypted and authenticated, and the secret key is not sent. A forged acknowledgement could lose a write; the manual says so. |
| `--trust-disk`, `import --delete` | Off by default |
| Windows' caches of names | A client setting |
| Files that local programs create inherit no ACL | Not fixed. Their mode governs them. |
