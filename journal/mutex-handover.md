# Handing the file system's mutex to the next goroutine

## Problem

[Small saves](write-path.md) and [SMB workloads](local-server.md) missed their targets. In a block profile of NetBench with ten clients, 21 of the 31 s that requests
were blocked went to mutexes, nearly always the file system's, although its holders used well under one core.

`sync.Mutex` wakes one waiter at a time, and puts it next in the run queue of the thread that unlocked. That thread goes on to answer the kernel, so the waiter runs
only when another thread has woken up and stolen it. That explains an idle mutex with a long queue, and suggests a test: yield after a contended `Unlock`.
The waiter then runs at once, on a core that has the tables in its cache, and the goroutine that has finished waits for a thread instead.

## Options

One-office clusters ran side by side on a virtual machine with 32 cores, and took six or seven turns in random order. Other work kept the load average between 21 and 107,
so absolute rates mean little. A figure is the median of the turns' rates, each divided by the unchanged build's rate in that turn. Differences under 15% show nothing.
Each of the first four rows adds to the one above.

| Change | Load | Write-opens, 32 users | Fsynced 50 kB, 32 users | Write-opens, alone | 4 kB copied in, alone |
|---|---|---|---|---|---|
| The scan for a file set's other members moves from the open to the first save (eb49de6) | 89-107 | 1.01 | 0.95 | 1.03 | 0.96 |
| gRPC buffers between 32 KiB and 1 MiB; it had cleared a megabyte for a 50 kB message (1f71c98) | 89-107 | 0.99 | 0.91 | 1.01 | 1.01 |
| One stored record fewer when a write-open joins its edit session (f384f92) | 21-26 | 1.09 | 1.04 | 1.07 | 0.94 |
| **`Unlock` yields if somebody waits** (cc7101a) | 21-26 | **1.53** | **1.29** | 1.13 | 1.04 |
| The fourth row, and up to three waiters spin for 100 µs; not kept | 21-26 | 1.49 | 1.28 | 1.11 | 1.04 |
| The second row, and a timer slack of 1 µs; not kept | 89-107 | 1.07 | 1.08 | 1.03 | 1.02 |

With the fourth row, write-opens rose from 3,081 (2,782-3,433) to 4,566 (3,439-5,185) a second, and saves from 956 (742-1,183) to 1,230 (1,021-1,477).

I expected more of the first three changes, which removed large entries of the CPU and allocation profiles. Their gain in rate is within the noise. They stay because they
cut the two filers' CPU time for a write-open by 13% in one run and 26% in another, and for a save by 7% in both. `GOGC=500` and `GOMAXPROCS=6` gained nothing in three turns.

A yield could leave a request behind long-running goroutines when cores are few. With `GOMAXPROCS=2` at a load of 240 to 300, the yield's own ratios were 1.02 to 1.07.
The pair's mutex does not yield, because it is often unlocked while the file system's is held.

## In the benchmarks

cc7101a ran in turn with and without the four changes, at a load of 26 to 47. Every target is still missed.

| `leasefs-bench` scenario | Without | With | Target |
|---|---|---|---|
| `netbench --clients 10 --operations 2000`, times slower | 7.4, 7.8, 6.5 | 5.6, 5.3, 4.4 | 2.5 |
| `write-handles --files 3000`, write-opens a second | 2,600 | 5,300 | 10,000 |
| `write-path --saves 1000 --backlog 100`, repeated 50 kB saves, times slower than the disk | 10.9 | 6.1 | 4 |
| The same run, a 4 kB copy | 6.2 ms | 5.4 ms | 2 ms |
| `shared-directory --cycles 4`, p99 save | 0.72, 1.18, 0.87 s | 0.85, 1.23, 3.7 s | 0.3 s |

The rows with one run show larger gains than the paired turns above, which I trust more. The shared directory gained nothing, and may have lost: the new build was slower in
each of these pairs, though so was default Samba beside it, by 1.3 to 2.3 times. Two pairs of the yield alone, at a load of 75 to 300, gave 2.9 and 3.8 s without it and 6.9 and 3.9 s with it.
With `--cycles 2` the p99 was 99 and 283 ms without the four changes, and 48 and 283 ms with them. It needs a quiet machine.

## What remains

The profile under the mutex is flat. Storing the edit session, three times for an open and a close, is a quarter of it. 10,000 write-opens a second probably need a mutex per shard.
One user's latency does not depend on the mutex. In `shared-directory`, creates, renames and deletions were blocked for half of the time, under the kernel's directory lock.

Broadcasts on `changed`, the 2 ms polling for Samba, timers, reads of `/proc`, `GetSetActivity` and `ListDirectoryLeases` were suspects too. None was a large entry of any profile.

## Combining in place of yielding

With 500 clients the mutex was held for 95% of the time: 270 µs for each write-open and close, in a flat profile. The same calls take 97 µs in a loop on one goroutine of the simulation.
So I expected nearly three times the rate if all critical sections ran on one goroutine, whose processor would keep their code in its caches.

`sched.CombiningMutex` does that under contention. A caller queues its section. The combiner runs it in a coroutine, and hands each blocking call back to the caller's goroutine. It wakes callers eight at a time.

`leasefs-bench throughput --duration 3s`, uniform directories, on idle machines with 32 cores; three alternating runs. The two groups of rows are from different machines.

| Variant | Write-opens a second | Saves a second |
|---|---|---|
| Yielding | 3,749, 3,866, 3,920 | 969, 1,093, 1,148 |
| **Combining** | 4,023, 4,145, 4,581 | 1,085, 1,091, 1,223 |
| Combining, huge pages for the heap; not kept | 4,219, 4,469, 4,618 | 1,092, 1,133, 1,170 |
| Combining, `GOGC=400`; not kept | 3,876, 3,926, 4,075 | 880, 1,156, 1,164 |
| Combining, profile-guided build; not kept | 4,200, 4,234, 4,398 | 1,087, 1,100, 1,122 |
| Yielding | 3,172, 3,244, 3,441 | 852, 1,000, 1,002 |
| **Combining** | 3,862, 4,355, 4,415 | 1,029, 1,107, 1,125 |
| Combining also without contention; not kept | 4,164, 4,526, 4,693 | 1,112, 1,123, 1,175 |

**The guess was mostly wrong.** The gain is 7 and 34% for write-opens, and 0 and 11% for saves. The combiner is busy all the time, and still needs 200 µs for a write-open.
With `GOMAXPROCS=1` the sections took 214 µs, so moves between cores were never the main cost. The likely one is data that 500 interleaved calls have evicted: their stacks, and 290 fresh allocations each.

Pooling the FUSE workers' buffers removed half of the 100 kB that a write-open allocated. Their effect on the rate is within the noise, and so is that of 60 fewer allocations under the mutex.

On a third machine, 55846bb0 and fe91a78e, which has other changes too, gave 3,066, 3,873 and 3,886 write-opens against 4,155, 4,293 and 4,312. Saves did not change: 309, 897 and 1,008 against 914, 932 and 947. The host was busy during the lowest.

**The roofline.** One mutex gives at most 10,000 write-opens a second even with hot caches, and 5,000 as measured. A write-open costs the primary 0.75 ms of CPU time in all, so 20,000 need 15 cores and at least four partitions.
Partitions by directory are not built: every component has tables for the whole office, and the pair has one more mutex, which takes a seventh of a section's time.
