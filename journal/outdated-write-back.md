# A client's first page overwrites a local program's writes

## Problem

Samba grants write caching although a program on the filer has the file open, and the filer can break it only with the client's first request. The client's program has by then begun a write.
The client reads the page, changes it and writes it back whole. A local program that wrote a record every 0.5 ms lost 3 to 16 of them in 10 of 10 files, with Linux 6.1.

## Options

| Option | Verdict |
|---|---|
| A local write waits for the break, as a local open does | Not built. The write holds the kernel's inode lock, which the write-back needs. |
| Hold a second SMB handle during the open, so that Samba withholds the right | Not built. It needs an account that may open every file, and its share mode would refuse other opens. |
| Fail the page's read | Not built. By the sources, Linux 6.12 fails the program's write. |
| Merge against what the client has read, and against zeros beyond the size at its open | Built. An independent, model-run test lost acknowledged zeros in 15 of 16 runs: the local program had extended the file before the client's write began. |
| **Merge only against what the client has read** | Chosen. No record is lost, with Linux 6.1 and 6.12. |

The break precedes the reply to the read. So a cached write began before any local write that its page lacks, and either order of the two is right. The merge never drops a byte that the client has changed.
It ends with the acknowledgement of the break, or with the client's own truncation.

A write beyond the size that the client knows can still overwrite a concurrent append. SMB has no atomic append, so two clients of any server do that too.

**Cost.** One read of the file for each write between the break and its acknowledgement, and a copy of the pages read then.

**Test.** `first_cached_page_reverts_local_write`, `TestWriteBackKeepsConcurrentLocalWrites`.
