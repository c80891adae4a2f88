# An open document could not be saved in an outage if its backup's name had no rule

**Found by.** An independent, model-run test of the core, in a recorded history.

**How it showed.** In a cut-off office, an editor's rename of its open `model.skp` over the existing `model.skb`, or of `notes.txt` over `notes.txt~`, failed with `EACCES`.

**Cause.** Only the backups of a companion rule could be replaced without their lease.

**Fix.** While cut off, the name counts as a companion if a leased or open document is renamed to it and it continues that name with `~`, `.bak`, `.old` or `.orig`. An editor that has a temporary file may also delete such a backup.
Cost: if another office has the backup's lease, or has changed it, the new backup becomes a listed copy.

The first attempt (967e0063) used the name as an ordinary one without a lease. An independent, model-run test of it found that a refusal of that lease then made the whole save a conflict copy,
and that `sed -i.orig` and `cp --backup`, which never open the document for writing, still failed.
The second (cda30c3b) accepted any continued name, so `mv minutes minutes-final.txt` over a colleague's edit left the renamed file in a listed copy. The third (c454bed7) still accepted any name beside a temporary file, with the same result.

**The rule that replaced the suffixes.** `model.skb`, and vim's deletion of `notes.txt~` before its other calls, were still refused. The two earlier attempts had failed because one guess decided both admission and visibility. Now they are separate (`vfs/backup.go`):

- Admission needs no suffix. The client that edits a document may rename it onto any file, and may delete, rotate or recreate a name that contains its stem. Members of file sets and journals are excluded.
- The known suffixes only choose a listed copy instead of a visible one (`Mutation.may_be_document`). Without that field, 8 seeds of `TestRandomNameOperations` and both `hides_edit` scripts lost an edit to a listed copy again.
- A backup whose name was free in the cut-off office, and that another office created too, used to reject the whole save. The commit now recognizes it by its moves.

The visible copy was first reported as a replaced head, which nothing had replaced; 7 of 2,500 seeds objected. Its cause is the lost lease.

The admitted name then still had the role of a companion, which lost saves. [It is now a document](../backup-guess.md).

Cost: a contested backup with an unknown name is a visible copy. A contested deletion is not applied.
Still refused: a write-open of an existing backup without `O_TRUNC`, because it could show an outdated version (P3). Samba truncates only after its open, so that includes a copy over a backup by an SMB client.

`TestSaveInAnOutageReplacesAnUnleasedBackup` expected a refusal of the editor's rename of its document onto `other.txt`, which the rule admits. It now expects that for the temporary file.

**Test.** `unlisted_backup_name_blocks_save`, `idle_backup_lease_diverts_leased_save`, `existing_backup_blocks_command_line_save`, `rename_onto_contested_name_hides_edit`, `rename_beside_temporary_file_hides_edit`, `TestSaveInAnOutageReplacesAnUnleasedBackup`, `TestRenameOntoAContestedBackupKeepsTheDocumentVisible`.
For the rule: `unknown_backup_suffix_blocks_save`, `backup_deletion_blocks_save`, `TestSaveInAnOutageSucceedsWhateverItDoesWithItsBackup` and `TestOutageRefusesChangesOfFilesThatAreNoBackups`.
