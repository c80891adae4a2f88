# A failover takes an append out of a file that Linux's client has closed

**Found by.** An independent, model-run test of the SMB connector.

**How it showed.** A program on Linux 6.12 opened a file and closed it at once. It then appended and closed without an error. After a failover within 1 s, the append was only in a visible conflict copy.

**Cause, by inference.** The first close precedes the break of handle caching, which comes 25 ms after the open. The client reuses that handle, and defers its SMB close although the break has then arrived.

**Fix.** None. With the break at 0.2 ms the script passed in 7 of 7 runs. But `TestLinuxClientCaching` then failed in 2 of 2 runs on a busy machine: another office was refused a file that the client had closed.
Such a break can [overtake the reply to the open](../smb-client-caching.md#breaking-a-lease), so it was not kept.

**Outcome.** An SMB client's appends now stay in the file. Any other save is a [defined limit](../../docs/smb.md#limits-of-the-client): the filer has got neither a close nor a flush, so it cannot tell
the save from an interrupted one, and keeps its bytes in a visible copy. With an overwrite in place instead of the append, three runs of 40 files on a busy machine did not show it.

**Test.** `linux_deferred_close_loses_append`.
