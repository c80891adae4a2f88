# Importing as an office of its own

## Problem

120 TB cannot go through an office's 50 Mbit/s link (seven months), and a mount on the hub's LAN managed about 200
small files a second, because each create is acknowledged by two machines and committed by itself.

## Options

| Option | Verdict |
|---|---|
| Write entries straight into the shards' stores | Fastest, but only with the hub stopped, so no final pass beside working offices. Rejected without building it. |
| Run the edge's file system inside the importer | No new protocol code, but every byte is staged on disk first and every file is a commit. Rejected for the rate above. |
| Write packs directly, and speak the control protocol in batches of 128 names | Chosen. Leases, fences and the announcement of new names all apply, so an import cannot overwrite an office's work. |

The importer holds a batch's leases only between its upload and the end of its commit, and never renews its session.
It therefore needs no heartbeat and answers no recalls, and the leases of a killed run either expire or are
released by the next run.

## Figures

On 32 cores at a load average of 70 to 110 from other work, three hub nodes, two connected offices, one disk:

| Input | Time | Rate |
|---|---|---|
| 100,012 files of 0.5 to 8 KB in 2,313 directories | 12.2 s | 8,400 names/s |
| The same again, unchanged | 0.46 s | |
| 6 files of 500 MiB | 13.5 s | 233 MB/s; `dd conv=fsync` reached 197 MB/s just after |

## From 8,000 to 12,000 small files a second

I had blamed the 8,400 on the load. On an idle machine with 32 cores the same version reached 7,998 (7,770 to 8,066), with most cores unused.
`BenchmarkImport` has 200,000 incompressible files of 0.5 to 8 KiB, 30 to a directory, and two offices at 100 ms and 50 Mbit/s.

The tasks were waiting. A new name commits only after every office has acknowledged its announcement. The grant announces a batch's first name, the
commit waited for that barrier, and only then announced the other names and waited again.

| 100,000 files, load average 35, one run each | Names a second |
|---|---|
| Two barriers, 256 tasks | 6,000 |
| One barrier | 10,500 |
| One barrier, 512 tasks (chosen) | 11,700 |
| One barrier, 1,024 tasks | 12,800 |

On the idle machine the result is 12,097 (11,809 to 12,334), three runs alternating with the old version. That also includes the hub's batching and Pebble
options, a pooled read buffer, and one read less per mutation, which I did not measure apart. Each file costs every connected office 430 bytes of feed, so
50 Mbit/s allows 14,500 a second. More tasks only lengthen the queue that the offices' own calls wait in, which is why I stopped at 512.

With all eight processes on 8 cores the CPU is the limit: 4,874 (4,481 to 4,999) before and 5,583 (5,317 to 5,766) after. A hub node spends about 0.24 ms on a file, because
it applies a grant, a trial that announces, the commit and a release. Announcing in the grant would drop the trial, but old and new replicas would then
apply one log entry differently during an upgrade. It was not built.

## A mistake

That last run also reported 29,078 names removed, without `--delete`. The large files were named `1` to `6`, as
were directories of the first tree, and a change of type replaced the directory. Replacing a directory now needs
`--delete`.
