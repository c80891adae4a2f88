# Reading the kernel's requests

## Problem

An SMB operation makes about four FUSE requests, and the kernel caches no extended attribute, so most cannot be removed. A `getxattr` whose handler does
almost nothing took 100 µs. A trace of the scheduler showed why: on this virtual machine, waking a thread on an idle core takes 30 to 100 µs, and costs the
waker about 20 µs. A request had two such wake-ups, one of the server and one of the caller.

go-fuse also keeps up to `GOMAXPROCS` + 1 readers blocked in `read(2)`, and each holds a processor of the Go scheduler until the runtime takes it back.
I took that for the main cause. It is not: moving the readers into the runtime's poller gained nothing for `getxattr`.

## Options

One-office clusters ran side by side on a virtual machine with 8 cores, and took five turns. Figures are operations a second, median (range).

| Loop | `getxattr` | Write-open, alone | Write-opens, 32 users |
|---|---|---|---|
| go-fuse's (a0a6348) | 9,900 (9,700-13,800) | 805 (723-1,167) | 6,300 (5,500-8,200) |
| One worker waits in the runtime's poller | 9,500 (8,200-10,000) | 943 (796-1,314) | 8,300 (5,600-9,400) |
| **And a worker that has replied polls for 100 µs** (3f0e199) | 19,900 (18,900-21,000) | 1,349 (935-1,511) | 7,900 (6,200-8,400) |
| The same without `sched_yield` | 20,200 | 1,347 | 7,600 |
| The same for 500 µs | 20,300 | 1,369 | 6,800 |

While a worker polled, each request still woke the thread in the runtime's poller, at the caller's expense. The device is now in an epoll instance of its own,
and leaves it during a poll (d599cc2). In a later and slower hour that raised `getxattr` from 15,700 (13,400-17,300) to 18,000 (15,800-21,100).

Samba's requests within one SMB operation are 60 to 300 µs apart, so the poll lasts 300 µs. With one NetBench client, 100 µs gave 3.3 and 4.0 times
default Samba's time, and 500 µs gave 3.2 and 3.1. An exported mount [now polls for 1.5 ms](smb-requests.md#changes).

## Costs

One core is busy while requests arrive less than 300 µs apart. Only one worker polls, it yields to any runnable thread, and none polls with fewer than four cores.
An idle filer does not poll.

The loop uses go-fuse's `ProtocolServer`, which that library marks as experimental, and needs its own call of `fusermount3`.

## Not built

- FUSE over io_uring would serve a request on the caller's core. It needs Linux 6.14 and a module parameter that is off by default.
- A Samba module could cache DOS attributes and ACLs inside `smbd`. It would be C, built against each distribution's private headers.
