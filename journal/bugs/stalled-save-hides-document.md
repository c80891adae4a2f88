# A save that paused after deleting its document hid it from other offices

**Found by.** A model-run audit of recorded histories.

**How it showed.** A program read a document, deleted it, and created it again 4 s later. Meanwhile other offices got `ENOENT`.

**Cause.** A deletion waited only 1 s for a replacement.

**Fix.** A mitigation. Until the creation, such a save makes the calls of a deletion, which must reach other offices in bounded time, so no exact rule exists.
A deletion by a client that has loaded the document now waits 10 s, except for lock files and journals, or until another office asks for the name. Cost: other
offices list such a deleted file for 10 s.

**Proof that no fix exists for a longer pause.** Take two runs of a program that reads a document, deletes it and keeps running. In the first it makes no further call. In the second it creates the document after a pause P.
Until P the filer gets the same calls from the same live process, so it gives other offices the same answers.

1. The first run is a real deletion, which must commit. So from some finite time T on, other offices get `ENOENT`.
2. With P > T they get `ENOENT` in the second run too.

Every rule therefore has a pause that hides the document, and shows each real deletion of this kind for as long as it bridges. The other rules only choose another T:

| Rule | What a real deletion pays |
|---|---|
| Wait until the client ends | T is unbounded. An SMB connection lasts a working day, and the jobs that a queue's consumer has read and deleted stay listed in other offices. |
| Commit, but let a lookup find the last version, labeled stale | `open` and `test -e` succeed on a deleted file until T. Few programs read the label. |
| Wait longer for a path that was recreated before | Nothing, but the first such save still hides the document. |

Nothing is lost: the document is missing in the saving office too, as on a local disk, and a file that another office creates meanwhile is kept. A save that shows its intent by a temporary file or an open handle gets 2 minutes.

**Test.** `stalled_save_hides_document`, `TestOtherOfficesKeepADocumentThatItsReaderHasDeleted`, which has both runs. The scenario also has the longer pause.
