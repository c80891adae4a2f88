# A lease break that Linux's SMB client ignores

## Problem

`linux_shared_handle_reads_zeros` failed once among 32 parallel scripts: 6.5 s after a colleague's append, a read differed from the saved bytes.
With several clusters on one core it failed in 2 of 12 rounds. The server's bytes were right. The guest returned the first 100 of 5,100 bytes, and sent no request for the rest.

The client's debug log (`cifsFYI` and dynamic debug of `smb21_set_oplock_level`) showed the cause:

| Event | Samba's lease | Epoch | Client's lease |
|---|---|---|---|
| Alice opens | RWH | 1 | RWH |
| Bob opens | RH | 2 | RH |
| The filer breaks handle caching | breaking to R | 3 | R |
| Bob writes before Alice's acknowledgement arrives | none, after that acknowledgement | 3 | R |

The epochs are from the sources. Samba 4.17 and 4.22 merge a break into one in progress, and send the remainder under the same epoch. Linux applies only a break with a higher epoch.
The client then trusts its cache until the file's last close, and no later change breaks a lease that Samba's table does not have.
If the remainder needs an acknowledgement, as from RW to R, the client never gives it and the colleague's open waits 35 s.

The filer already avoided merging its own second break. But its first, 25 ms after each open, gives a colleague's request one round trip to overlap with.

**Wrong guess.** I expected the script's sleep to end before the other program's close, and the zeros of Linux 6.12. Reads 0, 0.5 and 1.2 s after the close were right in 18 of 18 cases.
The guest's shell keeps the last file open, which is why only that one failed.

## Options

| Option | Verdict |
|---|---|
| Raise the epoch in `leases.tdb` while the break is in progress | Not built. It races with the acknowledgement, and loses under the same load. |
| Hold other connections' opens on the mount during a break | Not built. An open without data access reaches no handler, and the filer's break can merge into Samba's too. |
| Break every lease to none at once | Not built. It ends caching. |
| **Follow each break to its end, and repeat it if the outcome is ambiguous** | Chosen |

A lease that settles with any right has been acknowledged in that state. One that ends without rights, or goes on to another break, may not have reached the client.
The filer then clears the break in `leases.tdb`, or restores the read right, and breaks the lease again, which gives a new epoch. It does so only for Linux's lease keys.

| | Before | After |
|---|---|---|
| Open, append and read in a loop, three clusters on one core: stale reads | 19 of 98 | 0 of 149 |
| `linux_ignores_continued_break`, which delays the client's packets by 1 s, on Linux 6.1 and 6.12 | 2 stale files, 2 waits of 35 s | None |

**Cost.** A break to none from write or handle caching is followed by one more notification. After an overlap the cache is stale until the next check, which follows the acknowledgement by about as long as that took.
Two overlapping breaks that are both Samba's own are not followed; that is the same on any Samba server.
