# Bounding a hub node's requests to the bucket

## The problem

[At 40 times the load](load-saturation.md) a hub node had over 1,000 connections to the bucket, most of them reading the bases of
background uploads, and a read failed with `EHOSTUNREACH`. Reading the code showed three ways in which a working hub looked like an outage:

- A stream failed after waiting 20 s for the store, however many other requests had completed.
- A filer gave up when the hub had refused it memory for 4 s.
- A transfer that was preempted for a minute, twice, failed, because the first idle timeout started its retry period.

## The design

| Decision | Reason |
|---|---|
| 128 requests per node, at most half of them in the background | An awaited read finds a free slot, and does not wait for an upload of 16 MB. |
| Background requests start at least one in eight | Saves must still commit. |
| The office with the fewest requests goes first, then the oldest stream | One import cannot fill the queue, and a stream with several requests finishes before the next starts. |
| `SlowDown` halves the limit, and the request is repeated | The SDK's three attempts do not lower the load. |
| A stream fails when the store has completed no request for 20 s | Progress, not age, tells overload from an outage. Five minutes bound a single request that hangs. |
| A refusal for memory is not a failure, unless the store is stalled | The memory budget then bounds the queue, and the rest waits at the filers. |
| The bases of 16 chunks are read together | Each chunk had its own request. A test with 16 deltas now needs 2 requests in all. |
| The first read of a pack takes the index and as many bytes as were requested | It saves one of two round trips to the bucket when the chunks are at the start, and wastes up to 2 MiB when they are not. |
| 256 idle HTTP connections | The SDK keeps 10. |

A fixed limit without classes was not built: it would have put awaited reads behind the same uploads, in our queue instead of the network's.

## Measurements

`leasefs-bench slow-bucket` is a proxy in front of MinIO. Everything ran on one 4-core virtual machine with the stream emulator, once each,
so the changes above were not measured one by one.

Overload: `slow-bucket --delay 100ms --max-requests 8`, which is 80 requests a second for all nodes, and
`morning-peak --offices 4 --opens 2000 --duration 10s --mean-size 80kB --seed 41`, which is 40 times each office's load. The two builds
also differ by other work, such as idle prefetch.

| | Before | After |
|---|---|---|
| First opens, median | 8.0 s | 4.9 s |
| p99 open wait | 36.7 s | 14.9 s |
| Until every save is committed | 42 s | 26 s |
| Failed operations | 0 | 0 |
| Write-opens refused although the benchmark had no other writer | 7 | 8 |

With `--max-requests 4` the p99 doubled to 28.4 s, and still no operation failed. The earlier build took 82 s and failed 7, while another
benchmark shared its CPUs. [Later runs](overload-refusals.md) did not reproduce these refusals, and found others.

A cloud service's latency: `morning-peak --offices 3 --opens 240 --duration 35s --mean-size 4MB`. The last column has the new hub and the filer's
previous scheduler, which asked for each batch only at its first grant, so that the link idled while the hub read it.

| p99 open wait, ms | Ideal | No delay | 30 ms | 30 ms, previous scheduler |
|---|---|---|---|---|
| Seed 31 | 480 | 535 | 691 | 902 |
| Seed 32 | 390 | 481 | 506 | 1,100 |
