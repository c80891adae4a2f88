# An open document could not be saved in an outage if its backup's name had no rule

**Found by.** An independent, model-run test of the core, in a recorded history.

**How it showed.** In a cut-off office, an editor's rename of its open `model.skp` over the existing `model.skb`, or of `notes.txt` over `notes.txt~`, failed with `EACCES`.

**Cause.** Only the backups of a companion rule could be replaced without their lease.

**Fix.** While cut off, the name counts as a companion if a leased or open document is renamed to it and it continues that name with `~`, `.bak`, `.old` or `.orig`. An editor that has a temporary file may also delete such a backup.
Cost: if another office has the backup's lease, or has changed it, the new backup becomes a listed copy.

The first attempt (967e0063) used the name as an ordinary one without a lease. An independent, model-run test of it found that a refusal of that lease then made the whole save a conflict copy,
and that `sed -i.orig` and `cp --backup`, which never open the document for writing, still failed.
The second (cda30c3b) accepted any continued name, so `mv minutes minutes-final.txt` over a colleague's edit left the renamed file in a listed copy. The third (c454bed7) still accepted any name beside a temporary file, with the same result.

Still refused, unless a companion rule names it: a backup such as `model.skb`, and a deletion of the backup before the save's other calls, as by vim with `set backup`. Nothing shows yet that the deletion is part of a save.

**Test.** `unlisted_backup_name_blocks_save`, `idle_backup_lease_diverts_leased_save`, `existing_backup_blocks_command_line_save`, `rename_onto_contested_name_hides_edit`, `rename_beside_temporary_file_hides_edit`, `TestSaveInAnOutageReplacesAnUnleasedBackup`, `TestRenameOntoAContestedBackupKeepsTheDocumentVisible`.
`unknown_backup_suffix_blocks_save` and `backup_deletion_blocks_save` are expected to fail.
