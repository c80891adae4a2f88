# A rejected save stayed under its temporary name

**Found by.** `TestPromisesHoldUnderRandomFaults`, seed 1, at 6d58674b with the race detector, at a load average above 400 on 32 cores. It happened once.

**How it showed.** `P1`: an acknowledged save of `draft6.txt` was neither the head nor a conflict copy. Its bytes were intact in `draft6.09E726CB`, the committed file that it had renamed into place. No conflict named it.

| Second | office0, one process | The hub |
|---|---|---|
| 41.7 to 44.5 | Renames a temporary file to `draft6.txt` and opens it, while office1 has the lease | |
| 45.5, 46.5 | Saves in place twice, and reopens the file after each | 49.5: a copy of the first save |
| 48.0 to 49.9 | The link is cut | |
| 48.1 to 51.1 | Writes `draft6.09E726CB`, and closes the document | 50.3: grants that name |
| 50.9 to 53.0 | The link is cut | |
| 51.1 to 54.9 | Renames `draft6.txt` to `draft6.bak` | 53.3: grants `draft6.bak` |
| 54.9 to 55.1 | Renames `draft6.09E726CB` to `draft6.txt`, opens it and exits | 55.9: grants `draft6.txt`. 58.0: a copy of the second save. 59.3: rejects the renames, and applies and copies only `draft6.bak` |

**Cause.** Not confirmed. The hub undoes a rejected rename of a committed file unless `moveFile` has marked it as a save, so the mark was probably missing. That needs an edit session without `replaced`, or one with the role of a companion.
Four simulation seeds of the same commit had the latter: a document passed as the backup of its own temporary file. No guess about backups [gives a document that role any more](../backup-guess.md).

**Tried.** 6,000 runs of these steps on the simulated cluster of `internal/edge/vfs`, with random pauses, cuts, delayed responses and an overlapping release, all kept the save. They lack FUSE's deferred renames.
Six directed sequences at 423e7237, in which `draft.txt` passed as a backup and a committed file was renamed onto it, all made the conflict copy too.
It is not known whether c2f7336e has the fault.

**Fix.** The outcome needs the hub to discard a rename onto a file, which it did whenever the filer's guess had not marked that rename as a save. The hub now keeps every rejected rename onto a name
that had or has another file. So no guess decides it, whichever one failed here. A rename to a free name is still discarded if its source stays.

**Test.** `commits/rename_onto_contested_file` of `hub/state` sends the group without the mark. Before the change it ended as above.
