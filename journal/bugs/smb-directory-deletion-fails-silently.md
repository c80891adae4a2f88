# An SMB deletion of a directory fails silently if another office adds a file

**Found by.** The developer of [the fix for files](held-smb-deletion-fails-silently.md), as what that fix left.

**How it showed.** A client set a directory's disposition, and another office then created a file in it. The close failed with `DIRECTORY_NOT_EMPTY`, which Windows does not report.

The same happened for a file from the same office, for one that another office had created and not yet closed, and for every deletion during an outage.

**Cause.** A pending deletion kept the lease of a file, but nothing of a directory.

**Fix.** Samba lists a directory before it accepts its deletion. If a process with the right to delete an empty directory opens it again for that check, the office takes the lease of its name,
has the hub recall every other lease in it, and takes the directory lease. A refusal or an outage fails that request. The office keeps those leases while Samba's table shows an accepted deletion.
For files the mere right to delete is enough, but a directory can be open with all rights for hours. Samba itself now refuses new files of the same office.

**Cost.** One round trip before the deletion, after which the removal needs none.
`AcquireRequest` has `recalls_directory`.

**Not covered.** As on any Samba server, a program on the same filer can still create a file. So can the office's SMB clients while a handle only has [`FILE_DELETE_ON_CLOSE`](delete-on-close-option-leaves-directory.md). An outage can begin before the close.

**Test.** `smb_directory_deletion_fails_silently`, also run with Samba 4.22.
