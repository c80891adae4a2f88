# The deletion of a named stream succeeded without effect

**Found by.** An independent test of SMB clients.

**How it showed.** While another office had the file, or this one was cut off, Samba accepted the deletion. Its removal failed at the close, whose error no program sees.

**Cause.** A file's deletion takes its lease when Samba lists its streams. Samba lists nothing for a stream.

**Fix.** Before it accepts a deletion, Samba reads the stream's size. If its table shows that the process has a handle with the right to delete that stream, the mount takes the file's lease at that read, or refuses it.
The table's key is a hash of the file and the stream's name, which the mount computes. Each read of a stream costs one lookup there. Such a handle cannot read the stream while the lease is unavailable, as a file's cannot be opened.

**Open.** `FILE_DELETE_ON_CLOSE` accepts the deletion in the open. A trace of Samba 4.17 shows one request after it has recorded the handle: a read of the DOS attributes, whose failure it ignores.
The earlier requests equal those of an open for reading, so refusing one would make streams unreadable in an outage.

**Test.** `stream_deletion_succeeds_without_effect`. `stream_delete_on_close_option_has_no_effect` is an expected failure.
