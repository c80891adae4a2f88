# The mount edits Samba's DOS attributes to show offline files and to keep creation times

Stock Samba has no hook for either, but reads both from the extended attribute `user.DOSATTRIB`.

## The offline attribute

The mount adds the bit when Samba reads the attribute, and removes it when Samba writes it back, so it never reaches another office. `vfs_offline` would mark every file, and DMAPI needs a kernel interface.
Samba reads the attribute at each open and for each entry of a listing. Checking every chunk would cost about 16,000 lookups for a gigabyte, so the filer checks three bytes.
The middle one is among them because previews read the start of a file, and the end of a ZIP container.

## Creation times

A save by rename already kept the inode's birth time. SMB clients still saw that of the temporary file, because Samba stores its own copy. The rename now rewrites that field too.
A local program's save by rename has no such attribute, so SMB clients then see a time that Samba derives from the others.

## Renames

The notifier joins a deletion and a creation of one file ID in one directory, if they arrive together. The hub's `renamed_to` would have missed directories. A rename over an existing file stays a deletion and a modification,
which is what editors that watch a document expect.

## Server-side copies are not built

Samba calls `copy_file_range` synchronously, and the kernel turns the errors that would make Samba use its asynchronous loop into a copy of its own. So the mount has to answer that call without the bytes.
A working copy has one base, to which a copy would have to add ranges of a second version, through the checkpoints, the standby and garbage collection.
