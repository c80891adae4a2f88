# A copy within a share blocked its SMB connection

**Found by.** An independent test of SMB.

**How it showed.** While the server copied an uncached file, every other request of that connection waited for the download of each 16 MiB.

**Cause.** Samba calls `copy_file_range` on the connection's only event loop. It uses its asynchronous loop only if that call is unsupported, and the kernel hides the mount's refusal by copying itself.

**Fix.** A seccomp filter fails that call with `ENOSYS` in Samba's processes.

**Cost.** The bytes pass through Samba, and each of its system calls through a filter of four instructions. Neither was measured. On a kernel without seccomp the copy blocks as before.

**Test.** `hangs/server_side_copy_blocks_connection`.
