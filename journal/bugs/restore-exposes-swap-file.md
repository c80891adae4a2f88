# `restore` gave an excluded user a document's swap file

**Found by.** An independent, model-run test of the permissions of journals and swap files.

**How it showed.** After the rename of its directory, Bob restored `.pay.db.swp` at the former path, without the restricted `pay.db`, and read it.

**Cause.** 863ae8f1 let the document limit only the earlier contents of such a file, so that a database's users could read the snapshot of its log. `restore` has no check of the present document.

**Fix.** The document limits the present contents of a swap file, an undo file or `NAME~` too. Cost: where the two ACLs admit a user by different entries, that user cannot read such a file's snapshot.

**Test.** `restore_exposes_swap_file_of_renamed_directory`, `restore_exposes_backup_without_extension`.
