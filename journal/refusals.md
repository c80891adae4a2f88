# A refusal is not a crash

**Problem.** A block reused the state of a disconnected client, and a quota that of a failed disk. Both states are permanent, and the second belongs to all handles of a file.
A review showed three results: a `close` that succeeded and saved nothing, an acknowledged append that left its log, and a SQLite database that nobody could read.

**Rule.** A refused call has changed no byte, so the refusal belongs to its handle (`records/refusal.go`).

| The handle has | Result |
|---|---|
| A database with a journal, or that journal | Only the write fails. |
| Only appends with `O_APPEND`, also to a new file, outside a file set | Only the write fails. The earlier appends stay. |
| No unsaved change | Its `fsync` and `close` fail until it repeats the write. Any other change begins a failed save, which a whole rewrite ends. |
| No change, after its user has emptied the file | It has half a save. |
| Half a save, under a quota | The save fails. A truncation to the saved size and an `fsync` end the failure. |
| Half a save, under a block | The name returns to its last version at once, and the handle keeps failing. |

## Options, compared by reasoning

| Option | Outcome |
|---|---|
| Forget a refusal, as one server does | A program that ignores the error, or an SMB client that reports it late, writes a header that points to missing bytes. |
| Only the rollback by truncation | SQLite truncates only a file that has grown. If its first extending write is refused, it restores the pages and calls `fsync`. |
| Any `fsync` at the saved size ends the failure | It publishes an overwrite in place that was refused exactly at the former end. |
| Let every pure append stay | A local program's incremental save of a PDF would leave half an update after the trailer. |
| Let appends over SMB stay, since nothing shows `O_APPEND` there | Built first, and removed: it [published half of such a save](bugs/quota-publishes-partial-append.md) and reported success. |
| Any locking program's next write ends the failure | Office programs lock their documents too, and the filer counts every caching SMB client as a locker. |
| The next change of a connection that has locked a SQLite database ends the failure | Built in 7e7761a2, narrowed in aa6a4e4f, and removed: it [made a corrupt database current](bugs/quota-publishes-corrupt-database.md). |
| End the failure when the bytes equal a complete state | Safe, and not built. The last save is such a state, but unsynced transactions have left it. Their state needs transaction boundaries, which `locking_mode = EXCLUSIVE` hides, and the former bytes of each page. |
| Only the write fails for every SQLite connection | With `journal_mode = OFF` nothing rolls back, and a malformed database would replace the last synced one. |
| Another handle's save succeeds, and the previous version becomes a copy | Built in 7e7761a2, and removed: it [published half of the refused save](bugs/quota-publishes-half-through-other-handle.md). |
| Undo the refused handle's writes when another handle saves | It needs each handle's ranges and former bytes, and the other handle may have read them. |
| Make `Flush` fail for every abandoned handle | True, but a user who was blocked with nothing unsaved would have to reopen each document. |
| Exempt a final flush record from withdrawal | The next flush overwrites that record before it is durable, so its failure would still take the append. Publishing the record at once needs one condition. |

## Costs

- Each child's close of a descriptor with `O_APPEND` publishes a version, as an `fsync` does. That adds one batch, for which the close does not wait.
- A log that an SMB client extends returns to its last flush at a quota. Its later lines are in a visible copy.
- A quota can leave the first part of a large append in the file, as on one server.

## What remains

- A database without a journal file that is refused before it has grown cannot commit until all its writers have closed it.
- One with `synchronous = OFF` as well [returns to its last save](bugs/quota-discards-unsynced-transactions.md) at the close, and its transactions are in a listed copy.
- Half a save under a quota [fails the saves of the file's other handles](bugs/quota-fails-other-handle.md) too, since they share its bytes.
