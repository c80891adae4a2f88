# Samba 4.22 reports success for a refused rename of a named stream (partly open)

**Found by.** The first run of the SMB regression scripts with Samba 4.22. The other 70 gave the same verdicts as with 4.17.

**How it showed.** A user who could only write a file's attributes renamed its stream. The reply was a success, and the stream rightly kept its name. Samba 4.17 replies `ACCESS_DENIED`. The same happened while another office had the file open.

**Cause.** In later versions of Samba's source, the rename of `vfs_streams_xattr` returns the status of its read of the old stream, whatever the write of the new one returns.

**Fix.** Only an error of that read reaches the client, and it is the same `getxattr` that serves a read of the stream. A trace showed that the four reads before it identify a rename:
the source, the absent destination, the source and the directory's ACL. The mount then checks the rights and takes the lease, and fails the read if either is refused.

**Not covered.** A rename over an existing stream makes the same calls as reads do, and covering it [refused such a read](stream-read-mistaken-for-rename.md). A write that fails for another cause, such as a full disk, is still reported as a success, with the stream unchanged.

**Test.** `refused_stream_rename_reports_success`, `rename_needs_right_to_delete`. `refused_stream_replacement_keeps_streams` covers the rest, which [stock Samba shares](../smb-deletions-and-previous-versions.md).
