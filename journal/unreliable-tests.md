# Five tests that failed now and then

In each case only the test had been changed, and nobody had shown the cause. Each cause was now forced or measured. One was a bug of the product.

| Test | Cause | Verdict |
|---|---|---|
| `TestUpgradeUnderLoadKeepsSavesCopiesAndBackups` | An office resets its catalog shard by shard | The wait is right. The measurement found [a wrong label](bugs/reset-catalog-labels-old-version-current.md). |
| `TestUploadResumesAFileLargerThanTheCache` | The order in which packs reach the hub | The test was wrong. A cost of the product remains. |
| `TestPinnedFileSurvivesARestartAScanAndAFullDisk` | A download of 4 kB that is not of the pinned file | The test was wrong. A cost of the product remains. |
| `rebuilt_hub_waits_one_term_for_absent_office` | The offline file shows while any shard's session is reopened | The test was wrong. |
| The three datagram tests | 4 s without a handshake or a response | The fixture was wrong, and its first fix was incomplete. |

## A directory differs after the restore of a backup

A program read 16 files in 16 directories in a loop, with their labels, while the real programs restored a backup. In each of four runs the office showed both states, for 0.03 to 0.1 s.
The replaced versions were labeled stale, with the exception of that bug. The offline file can disappear up to 0.25 s before the first restored version shows, so only the label tells the two apart.

## An upload sends its bytes again

The test failed all calls after the seventh, and assumed that those seven carried the first 7 MiB. Each pack has its own goroutine, so a later pack can overtake an earlier one.
A checkpoint covers only a durable prefix. Chunks beyond it are recognized only while the cache has them, and this test's cache is the smallest.

| The former test, 25 runs each | Sent for 10 MiB; the limit is 13 |
|---|---|
| Unchanged | 10.0 to 10.3 MiB |
| The second pack is 1 ms late | 15.5 to 15.7 MiB |

The contents were right in every run. The present test refuses the same bytes in any order, and keeps the limit. The product can send one window of packs twice after a failure.

## The test of pinned files downloads something

The test required that nothing at all is downloaded, which included the upload of a file of twice the cache's size. If an early upload has ended first, the final one reads the index of its checkpoint,
which the file's own chunks may have evicted. With a pause that forces this order, 11 of 25 runs downloaded 4.2 to 4.4 kB; without the pause, or without the pin that halves the cache, none of 75 did.
The pinned file was read whole from the cache, with the link cut, in every run. The cost is the round trips for that index, in an upload that exceeds the cache. It was not changed, because that needs pins for checkpoints.

## The offline file shows after a rebuilt hub's wait

Each shard ends its wait by itself. An office whose term was withheld then closes that session and opens another, which lists its leases (`AcceptRenewal`). The summary counts an office as connected only if every session is open.
So a write-open in one shard can succeed while the offline file still exists. That is true to its text, because the other shard's files may be stale. The script still compares all other names, and requires that the file goes within 10 s.
This cause is from the code. One run that polled every 10 ms did not meet the window. The same reopening showed the file for 0.45 s after the restore of a backup.

## The set-up of the datagram tests gets no response

Their client had no control connection, so it gave up after 4 s, where a filer waits 30 s. The first fix gave it one, and blamed a slow disk. **That was a wrong guess:** a hub node sends a heartbeat every 0.5 s while its store works.

| A delay of 5 s in | Original | With a control connection | With no outage reported |
|---|---|---|---|
| The object store | Passes | Passes | Not run |
| The first response | Fails with the observed message | Passes | Passes |
| The handshake | Fails with the observed message | **Fails**, because the control connection is late too | Passes |

No test on real time has an outage, so the fixture now reports none. Which of the two delays the busy machine had caused is unknown.
The other tests of `net/bulk` that have a client run on simulated time, and its benchmarks share the fixture. The only other test that was found to shorten a timeout on real time is that of retries in `s3_test.go`, with 2 s; a timeout there causes a retry, for up to a minute.
