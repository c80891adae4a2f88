# Saves that fail or are interrupted

## Problem

Half a save could become the head in three ways.

1. `fsync` put its record in the operation log and then waited for the second party. If the wait failed, the program got `EROFS` and the
   record stayed. The copy of the bytes, which fails first, hid this, except for an empty file or bytes that the hub already had.
2. After a write failed with `ENOSPC`, the close saved whatever had been written.
3. After a disconnect or a failover, Linux's SMB client reopens the file and writes the rest. The filer had gone back to the last version.
   With a save of 2 MiB interrupted halfway, all 8 cases of `TestLinuxClientInterruptedInMidSave` reported success and committed a file that
   was half zeros or half old. The Go client of the other tests never reconnects, so they could not show it.

## Durable first, published second

`close` already stored a flush record that a later release published. `fsync` now does the same, and publishes after the wait. If the wait
fails, one batch replaces the flush record with a recovery copy. Removing a record from the log was the alternative, but by then it may have
superseded an earlier save or joined a group.

I expected the extra batch to slow a loop of 4 KiB writes and fsyncs. Medians of 150, in three alternating runs on a machine with a load of
37: 4.7, 5.0 and 4.4 ms before; 4.1, 4.3 and 3.9 ms after. Overwrite and close: 7.3, 8.9 and 5.7 ms before; 6.3, 6.1 and 9.3 ms after. Any
cost is below the noise.

## When a failed working copy is good again

| Rule, compared by reasoning | Outcome |
|---|---|
| Never | A program that holds its handle all day could not save again after ten seconds of `EROFS`. |
| At the next successful `fsync` or `close` | The close of the aborting program publishes the half. |
| When the failed range has been written | A buffered stream repeats exactly that write when it is closed. |
| **After a truncation to 0, or, unless a write failed, a rewrite from offset 0 to the end** | Chosen. A database that changes single pages must reopen its file. |

A flush need not end a save: a shell closes a duplicate descriptor before the program writes. So a failure also withdraws what the same handle
has flushed. Another handle's flush is published before this one's first write. An emptied document stays a flush record until its edit session ends.

My first version exempted every name that looks like an owner file. The simulation committed half of a document named `Draft0.dwl` within
200 seeds. The exemption now needs an edit session on the file's document.

## Reconnects

| Option | Outcome |
|---|---|
| Keep the working copy for the client | Not built. It cannot survive a failover unless every write waits for the standby. A reopen looks like any other open, so a user whose computer crashed would load half a save. |
| Refuse every write-open after a failover | Most open documents have no unsaved writes. |
| Refuse one open | The client reopens again for its next dirty page, and that write lands. |
| **A durable marker per user and name, one error, then a guard** | Chosen. |

The first write stores the marker, and the save's record deletes it. An SMB client's first change waits until the marker is durable, or a
failover in those milliseconds would leave no trace. That costs a round trip to the second party per save, about 2 ms (`smb-client-caching.md`). A local
program does not wait, because its descriptor fails.

Samba opens without `O_TRUNC` and truncates afterwards, so refusing its open would also refuse the user's second attempt. Its open therefore
succeeds, with a handle that can do nothing but truncate to 0. After that error, a new handle must read from offset 0 or
rewrite the whole file, and the file cannot be renamed over another. This guard ends two minutes after it first refuses a change.

At first the guard's time began with the failed open, which also deleted the marker. In the simulation a background program of the same account
took that error, and the real client continued after a second failover. The simulation also found that the close of an idle handle flushed
another handle's half, that a replaced file had no marker, and that a failed creation after a deletion committed the deletion.

The price is an error where plain Samba would have finished the save, and one error for a program that starts over and loads the document.

## A takeover without the markers

A new lease session began without markers, and guarded every remote write-open for two minutes. A laptop that woke later completed its half of a save.

| Option, compared by reasoning | Outcome |
|---|---|
| Guard for ever | Every append by every user fails once for each file, also on files made years later. |
| After two minutes, accept the write and list the replaced version | The old version is safe, but the torn file is still acknowledged. |
| **Recover the markers, and guard until they are complete** | Chosen. |

I had assumed that the markers were lost. Each was in two places before its write returned, and the takeover discarded the copies: those at the hub and on its own
disk at once, and the partner's when the pair re-formed. All three are now kept, so the guard ends with that event. While the partner stays down, an append
fails once for each user and file.

## What remains

- If the standby received a flush record and the primary died before answering, the save is published although the program got an error. It is complete.
- An emptying that `fsync` has acknowledged, with no write after it, is published at a failover without waiting for the edit session to end. The previous version is listed.
- Users who write one file together share a working copy. The next save of one includes what another had written before disconnecting.
