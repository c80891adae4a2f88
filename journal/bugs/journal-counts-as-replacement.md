# A database's journal counted as the save of an unrelated file

**Found by.** An independent, model-run test of the core, in a recorded history.

**How it showed.** A program opened `job.txt`, ran a transaction in `index.db` beside it, and deleted `job.txt`. Other offices kept the file for up to 2 minutes, and a failover brought it back.

**Cause.** Every recent new file of that user was expected to replace the deleted one, also `index.db-journal` and `index.db-wal`.

**Fix.** A journal or a `-shm` file can be a save only of its own database, or of the file that it is being renamed to. It costs nothing.

**Test.** `failover_undoes_deletion_beside_database`, `journal_holds_back_unrelated_deletion`.
