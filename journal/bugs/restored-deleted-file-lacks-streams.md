# A file that an SMB client has deleted is restored without its named streams

**Found by.** An independent, model-run test of the SMB connector.

**How it showed.** The last version before the deletion had no streams. The version before that one has them, with the same size and author.

**Cause.** Samba removes each stream before it deletes the file, and that removal commits as a version.

**Fix.** [`restore` skips that version](../smb-deletions-and-previous-versions.md).

**Failed attempt.** Ignoring the removal of a stream while the file has a pending deletion passed the script. But the filer counts every handle with the right to delete as one,
so a client's deletion of only a stream then reported success beside such a handle, and the stream stayed.

**Test.** `restored_deleted_file_lacks_streams`.
