# `end-session` failed for a save that had stalled between its renames

**Found by.** A model-run review, as a suspicion; reproduced on a development cluster.

**How it showed.** A program renamed or deleted its document and stalled before the replacement. Other offices got a sharing violation, and `end-session` answered "no such file or directory". So it did for a deleted file that was still open. If the program had created the new file but not saved it, the command succeeded and published the removal, so the document vanished in every office.

**Cause.** The command found the edit session through the file's node. Ending a session published whatever step it had reached.

**Fix.** The command finds the session by its key, or else by the path that `leasefs locks` shows. A save that awaits its replacement is undone, as after a failover.

**Cost.** None. If the program resumes, its rename replaces the head, and an edit that was made meanwhile becomes a visible copy.

**Test.** `hangs/end_session_misses_removed_name`.
