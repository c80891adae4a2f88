# Linux's read of a file that has just grown is refused

**Found by.** An independent, model-run test of earlier fixes.

**How it showed.** A read-only open got `EBUSY` while a colleague had a handle for attributes. BusyBox's `sed -i` then replaced the file with an empty one, and a listed copy kept the text. With ca78e8e, Linux 6.1 edits it correctly, and 6.12 silently drops the colleague's lines.

**Cause.** [The guard against Linux's zeros](zero-fill-guard-regresses.md) refuses the open if it cannot give the file a new inode number. It cannot distinguish 6.1 from 6.12.

**Fix.** A handle that can only read attributes takes no part in share modes, so it no longer prevents a new number, unless it has a lease or a deletion is pending.
That excludes files with named streams, because an open stream shows as such a handle. An independent, model-run test found its share mode and locks ignored (`grown_file_drops_stream_share_mode`).

**Open.** The open is still refused beside any other handle, such as a reader's. A new number beside a handle with a share mode failed `renumbering_cancels_deleting_handle`, and admitting the open loses data on 6.12.

**Test.** `linux_read_of_grown_file_is_refused`, and `renumbering_keeps_attribute_handle` for the pending deletion. `linux_read_beside_reader_is_refused` is an expected failure.
