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

## A mistake

That last run also reported 29,078 names removed, without `--delete`. The large files were named `1` to `6`, as
were directories of the first tree, and a change of type replaced the directory. Replacing a directory now needs
`--delete`.
