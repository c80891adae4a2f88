# Viewing locks nothing

## Problem

A Mac that opens a file writes the stream `com.apple.lastuseddate#PS`. That took the document's lease, and the office kept it for 2 minutes, or for good if no other office
had written the file that week. An outage of that office then locked the document for 37 minutes. Times, DOS attributes, Finder info, an open with write or delete access, and a reader's byte-range lock
did the same. The leases of `.DS_Store`, `Thumbs.db` and `desktop.ini` blocked the removal of their directory.

## Options

| Option | Result |
|---|---|
| A list of stream and file names | Not built. It misses times, write-opens and the next browser. |
| Change attributes without a lease, and merge them at the hub | Not built. It needs a second commit path, and does nothing for write-opens and hidden files. |
| Return every lease after 3 s | [Measured earlier](term-and-early-return.md): the office cannot continue its own work in an outage. |
| **A lease is transient until it serves an edit** | Chosen. A call that nobody has thought of gets the short lease by default. |

The flag is stored, so a failover does not turn a view into an edit. A lease that the office got for a commit, or found in the hub's list, is kept as before.

**What is an edit.** New contents, a new name, a deletion or new permissions. The empty journals of a database's reader are none.

**Owner files.** A program that makes one counts as an editor although it saves nothing. Otherwise SolidWorks would pay a round trip for each part
whenever it opens an assembly again: 50 s for 201 parts at 250 ms by calculation, against 1.1 s. A program without owner files does pay that now.

**A browser's own files** have new contents, so their use does not tell them from documents. Their creator does: it sets the DOS hidden attribute. Apple's published SMB client sets it
on each new name that starts with a dot. Treating all such names as hidden was rejected, because it would take the lease of a `.gitignore` that was just edited on Linux or Windows. No Mac and no Windows machine was tested.

**Timing.** The lease goes back 1.5 s after its last call, and no sooner than the end of its edit session, 1 s after the close. Samba repeats a pending open after 1 s.

## The last editor takes the lease back

Returning the lease to the hub was not enough. The view had recalled it from the last editor, who could then not edit the file in an outage of its own or of the hub.

| Option | Result |
|---|---|
| The former holder polls for the lease | Not built. It would ask every few seconds throughout each real edit in another office. |
| The former holder watches the feed | Not built. A write-open without a save commits nothing. |
| **The shard's leader tells it** | Chosen. A release says whether the lease was transient. The leader remembers who handed the name over, and offers it in the next poll for recalls. |

The former holder then asks as usual, so no rule of the grant changes. It restores the lease's idle time, and the leader does not count the view as a turn. The offer is advisory:
a new leader, or a failover in that office, leaves the lease at the hub. Each view of a file that another office holds now costs a recall, where only the first did.

## Wrong guesses

- The first version looked the owner files up in the catalog, which read the disk under the mutex. The lease table has the same fact.
- Two benchmarks and one test used a write-open without a save to put a lease in an office. The benchmarks' lease moves would have become first opens, and looked twice as fast. They now make an owner file.

## Tests

`viewing_locks_files_in_outage`, and the `viewing` scenarios of `edge/leases/idle`.
