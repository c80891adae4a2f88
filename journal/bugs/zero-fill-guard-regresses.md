# The guard against Linux's zeros refused valid calls, and missed a case

**Found by.** An independent, model-run test of [that guard](linux-append-zeroes-colleagues-lines.md).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A reader could not open a log that grew every 5 ms. | It grew between each query and the open. | Such a reader is admitted. Linux 6.12 can then read zeros, as before the guard. | `linux_cannot_open_growing_file` |
| A page that started with a zero got `EIO`. | The check took one byte for the client's fill. | It requires an append with zeros for all of the last page's bytes. | `linux_first_handle_refuses_valid_write` |
| After `touch`, an append still wrote zeros. | The replies to that change counted as reports of the size. | The size from before such a change counts for 1.5 s, and that of an older version while it is open. | `linux_append_after_touch_zeroes_lines` |
| A colleague's share mode and deletion were ignored. | Her handle had no descriptor on the mount, so the file got another inode number. | Any handle in Samba's table prevents that. | `renumbering_cancels_deleting_handle` |
