# A read after a save to a replaced file counted as a first load

**Found by.** The simulation (`P5`), in seed 930001667 at ca78e8e.

**How it showed.** A client opened a document for writing without reading it, and a colleague in its office replaced the file. The client's save became a recovery copy. It then read the document through a write handle and saved its own buffer again. The colleague's version was left only in the history.

**Cause.** A save to a file that has lost its name left no record of the client, so its next read was proof.

**Fix.** Such a save is recorded like one on a branch, and so is a save to a file that another client has renamed. A client whose edit session was ended is exempt while the name still has its own last save. The cost is a needless visible copy if the same process really reloads the document and then replaces it.

**Test.** `TestReadAfterASaveToAReplacedFileIsNoProof`, and `TestResolutionAfterARestartNeedsAnotherList` for the exemption.
