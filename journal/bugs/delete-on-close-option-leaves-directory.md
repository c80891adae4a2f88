# FILE_DELETE_ON_CLOSE can leave a directory

**Found by.** An independent, model-run test of [the fix for SMB deletions](smb-directory-deletion-fails-silently.md).

**How it showed.** Another office created a file in a directory that was open with that option. The close failed with `DIRECTORY_NOT_EMPTY`.

**Cause, from reading.** Samba records that deletion only at the close, so the filer does not keep its reservation.

**Fix.** Samba checks that the directory is empty during such an open: after it has recorded the handle, and before it reads the DOS attributes for its reply. No other listing falls there.
The mount marks that handle, and keeps the directory from other offices while Samba's table has it. As on any Samba server, a user of the same office can still create a file before the close.

**Cost.** One read of Samba's table for each query of a directory's attributes.

**Test.** `delete_on_close_option_leaves_directory`, also run with Samba 4.22. `directory_handle_blocks_listing_and_creation` covers the handles without the option.
