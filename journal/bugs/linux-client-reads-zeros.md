# Linux's SMB client reads zeros (partly open)

**Found by.** A model-run test of the documented limits.

**How it showed.** Linux 6.12 read `new\0\0` for `newer` while another program had the file open. Linux 6.1.197 shows a second fault: `sendfile` of a file
without an SMB lease pads it with zeros. A 5-byte file that never changed gave 131,072 bytes through BusyBox's `cat` with `cache=none`, and 5 through `dd`.

**Cause.** The first is in the client's `zero_point`; see `../smb-client-caching.md`. It requests only the bytes of the size that its older handle reports, until it has processed a break.
The second depends only on the system call, so it is taken to be the client's too. Stock Samba 4.17 on a local disk shows it too: for 5 bytes, Linux 6.1 gave 131,072 with `cache=none`, 114,688 with `nolease`,
and 5 under a lease or through `dd`. Linux 6.12 gave 5 each time.

**Fix.** Partial. A read that ends exactly at the size that a Linux connection knew before its open waits for the break and fails. The client repeats it with the right size,
and the program sees no error.

A read that lies wholly beyond the former size, as for a file that was empty, sends no request. So that open [gets another inode number, or is refused](linux-append-zeroes-colleagues-lines.md).
It stays open for the first open of a connection, if the file has another handle. Until Samba has recorded a lease key, nothing that the filer sees tells Linux from Windows or `smbclient`, and a refusal would hit those too.
It also stays open for a file that is still being written, whose refusal [kept readers out for good](zero-fill-guard-regresses.md), and for a program that shares another's SMB handle, since it sends no open.

| Attempt | Result |
|---|---|
| Grant no leases | Built. Linux 6.12 still read `old\0\0` through `sendfile` after a change in place, and `cat` failed on both kernels after a replacement. Only `dd` was right. |
| Send the break with the open's reply | It overtakes the reply, which restores the rights; see `../smb-client-caching.md`. |
| Make Samba grant that one open no lease, by recording the outdated lease under another share root | Built. Samba accepts that only for another inode number, and refused every such open with `INVALID_PARAMETER`. Another number would cancel the share modes and locks of the older handle. |

**Cost.** That read takes 0.2 s longer.

**Test.** `linux_client_reads_zeros`, `linux_client_reads_zeros_from_empty_file`. `linux_first_open_reads_zeros` and `linux_shared_handle_reads_zeros` are expected to fail.
