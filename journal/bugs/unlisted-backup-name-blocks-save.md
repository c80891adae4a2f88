# An open document could not be saved in an outage if its backup's name had no rule

**Found by.** An independent, model-run test of the core, in a recorded history.

**How it showed.** In a cut-off office, an editor's rename of its open `model.skp` over the existing `model.skb`, or of `notes.txt` over `notes.txt~`, failed with `EACCES`.

**Cause.** Only the backups of a companion rule could be replaced without their lease.

**Fix.** While cut off, a user who edits a document may rename it over an existing name beside it, if that looks like its backup or the same client has a temporary file. That client may also delete such a backup.
Cost: if another office changes the backup meanwhile, the save and its backup become visible copies. Treating the name as a companion did not avoid that, because a backup without a rule is promoted to an ordinary name at its commit.

**Test.** `unlisted_backup_name_blocks_save`, `TestSaveInAnOutageReplacesAnUnleasedBackup`.
