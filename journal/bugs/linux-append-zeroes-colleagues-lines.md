# An append by Linux 6.12's SMB client overwrote a colleague's lines with zeros

**Found by.** An independent, model-run test of the clients.

**How it showed.** Alice had a log open, or had just examined it. Bob appended to it, and then she did. In the head, those of his bytes that shared a page with hers were zeros. A copy had his version.

**Cause.** The client [takes the bytes beyond its former size for zeros](linux-client-reads-zeros.md), and writes whole pages.

**Fix.** The mount records the size that each connection was last told. A trace of Samba 4.17 and 4.22 showed one read of the DOS attributes for each such reply, and one more before each open and close.
If the file has a page beyond that size at an open, it gets another inode number. That is the only reply after which the client resolves the path again. If another handle prevents the new number, the open is refused, except to a reader of a file that is still being written.
Growth within the last known page needs neither: the client then writes only its own bytes, and [its clipped read fails](linux-client-reads-zeros.md).
A connection's first open is never refused, because only its lease key identifies Linux. A write through that handle fails if it appends, and has only zeros for the bytes of the last page.

An earlier attempt left the zeros out of the write. It dropped those that a program had meant to write, since the request is the same, and was removed.

**Cost.** Such an open takes 1 s longer, or fails with `EBUSY`: until `actimeo` has passed, or while that computer has the shorter version open. A file that grows by megabytes a second can be refused to writers for as long as it does.
Linux 6.1 pays too, because the filer cannot tell it from 6.12.

**Test.** `linux_append_zeroes_colleagues_lines`, `linux_append_zeroes_open_log`. `linux_overwrite_loses_leading_zeros` failed with the earlier attempt.
