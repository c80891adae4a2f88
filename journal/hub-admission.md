# Admission control at the hub

## Problem

Ten offices that reconnected at once drained at 54 to 71% of their links, and raised other offices' p99 more than sixfold. The hub had no
admission control, and I expected that to be the cause.

## It was the test's CPU

`leasefs-bench reconnect --offices 10 --leases 3000 --modified 2500 --outage 25s --machines FILE`, on ten 8-core machines: three hub nodes, MinIO,
and two or three offices on each of the others, with emulated links. One run each, on different machines.

| | Drain | Other offices' p99, calm and during the drain | Cores: a hub node | A reconnecting primary | Another primary |
|---|---|---|---|---|---|
| Before any change to the hub | 92.4% | 238 and 255 ms: 1.07 | 2.7 | 0.9 | 0.48 |
| At `81f90de`, which also has the feed relay | 93.3% | 235 and 255 ms: 1.09 | 2.1 | 0.8 | 0.24 |

The drain took about 25 cores in all, and the earlier runs had 8. Ten links carry 625 commits a second, a tenth of what five nodes could commit.
At that rate little is batched, and the CPU goes to system calls and wake-ups, so the larger batches of `hub-throughput.md` save little here.

## What does need a limit

Small files or more offices can saturate the hub. A shard applies its log in order, so an open then waits for every commit in progress.

`leasefs-bench grants --files 20000 --rate 200 --offices 3 --backlog-offices 10 --backlog-concurrency N --duration 12s` commits without
uploads, on five 8-core nodes. A calm grant has a p99 of 21 ms. With N = 1,024 the backlog equals that of 107 filers. The window is the number
of mutations that a shard has in its log for commits that nobody waits for.

| N | Window | p99 of a grant, ms | Commits a second |
|---|---|---|---|
| 96 | None | 172 | 15,598 |
| 96 | 32 | 143 | 13,096 |
| 96 | 8 | 67 | 6,484 |
| 1,024 | None | 2,118, 2,089, 1,989 | 22,299, 21,693, 21,267 |
| 1,024 | 32 | 199, 195, 213 | 14,595, 14,020, 14,760 |

## Choice

A window of 32, with the offices served in turn. It costs a third of the highest commit rate, and makes an open's delay nearly independent of the backlog.
A window of 8 halves the commit rate again to save 75 ms. The window is for each shard, so that one without a quorum cannot take the others' share. It
covers only the time in the log: a commit that waits for an announcement or another shard holds no slot.

The window does not reserve CPU. A saturated hub still answers a grant ten times more slowly than a calm one.

## A wrong first version

Releases first shared a window of 512 names with the requests for leases. A busy office's release then waited behind its own requests while
another office waited for it, and one large release filled the window. With 4,000 requests in progress, nine nodes gave 22,393 grants a second
and a p99 of 4.2 s, against 29,882 and 0.5 s without admission. Releases are bounded by earlier grants, so they now pass freely. With that, a window of 1,024
and 2,000 requests in progress, the rate was 24,518 against 24,278 without admission.
