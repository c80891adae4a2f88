# Downloads as datagrams with parity

This supersedes the tail copies of [awaited downloads](awaited-downloads.md).

## Problem

In the [first complete peak of 40 offices](full-size-peak.md) with 1% loss, a downloaded file took a median of 350 to 470 ms more than its ideal in offices beyond 180 ms, and 130 to 190 ms in those within 100 ms.
At 1% loss nearly every file of over 200 kB loses a packet in its last round trip, and one in ten of those retransmissions is lost again. BBR also holds bytes back during recovery and then bursts,
which cost 8 points of the link and lengthened every other call. Subtracting a round trip and 4% from each download in that run's trace predicted a p99 wait of 1,075 ms instead of 1,355.

## Options

| Option | Outcome |
|---|---|
| Tail copies over a second TCP connection | Removed in `bf036298`; `6879159b` has both. A copy loses packets too, and needs an idle link. |
| An erasure code striped over the 16 connections | Not built. A loss blocks the rest of its connection, so at 250 ms half of the stripes are late, and the code would need 100% redundancy. |
| QUIC streams or datagrams | Not built. quic-go applies Cubic to both, which gives about 0.6 Mbit/s at this loss and distance. |
| One code block for each batch of 1 MiB | Not built. It needs 2.2% parity instead of 3.1%, but GF(2^16), whose tables take tens of MB on every filer. |
| **UDP packets under the existing grants, with parity in blocks of 224 and repairs on the stream** | Chosen. |

The filer already paced every download by grants, so the packets need no congestion control of their own, and TCP's only fought the pacer. The stream keeps everything that needs reliability or identity:
the request, a key for this transfer, the grants, the hub's count of sent shards, and repairs. If every packet is dropped, the transfer is one large repair. So no timer decides between UDP and TCP in mid-transfer.

- **Only on a lossy path.** Without loss TCP is within 10 ms of the floor.
- **A token proves the return path.** The reply to a full-size probe carries the filer's public address, signed by the hub node. That opens a NAT, tests the packet size, and lets nobody aim a hub node at a third party. The node keeps no state.
- **A circuit breaker,** as RFC 8085 asks. The pacer sees only delay, so behind a policer it would rise without bound. Above 10% loss, downloads use TCP for a minute.
- **Parity only where a repair would delay a reader.** Elsewhere a repair costs 1% of the link, and parity 3%. Prefetch never has any.

## Gain

`go test ./internal/net/bulk -run - -bench 'AwaitedDownload|SaturatedLink'` at 50 Mbit/s with real TCP, both variants at once on a loaded machine, one run each. The TCP column has the tail copies.

| Excess of a lone file over a round trip and its link time: median / p90, ms | TCP | Datagrams |
|---|---|---|
| 250 ms, 1% loss | 263 / 699 | 54 / 184 |
| 250 ms, 0.1% loss | 40 / 257 | 14 / 87 |
| 120 ms, 1% loss | 121 / 214 | 26 / 75 |
| 30 ms, 1% loss | 25 / 51 | 24 / 59 |

| A saturated link at 250 ms and 1% loss | TCP | Datagrams |
|---|---|---|
| Share of the link; the datagrams' includes the 1% that is lost | 88% | 94% |
| An awaited 1 MiB, median | 868 ms | 462 ms |
| Growth of control round trips, p99 | 135 ms | 47 ms |

`morning-peak --offices 4 --opens 500 --duration 60s --mean-size 2MB --unopened-files 3 --seed 7 --up-flag=--loss=1%` had a p99 wait of 494 ms against 768, and downloaded 6% less. [Forty offices](full-size-peak.md) has the rest.

## A wrong guess

I first gave parity only to the last four round trips of a file. Files of 20 MB then took 894 and 1,284 ms beyond their floor, more than over TCP (518 and 672).
The read-ahead grows only with the bytes that are read, so a hole in the first batch idled the link until its repair. A batch now also has parity while little else is requested, which gave 248 and 470 ms.

A test by somebody else found that the library gives each code its own pool of work buffers. A code for each block allocated 8.4 MB for one repair, and took a filer to 1.4 GB. One shared pool makes that 21 kB (`e551dbe5`).

## Not done

- A cut of 2 s, a fall of the link's rate or a starved filer can trip the circuit breaker, which costs a minute on TCP.
- Uploads stay on TCP. A hand-off with an uncommitted save, and a save without a standby, still pay a round trip for a loss.
- The loss was independent. A burst that exceeds a block's parity costs the round trip that TCP would.
- Each packet is one system call at each end. Segmentation offload would matter above about 1 Gbit/s for each hub node.
- Where UDP is blocked, a lossy link no longer has tail copies, which lowered the mean by about 30 ms at 250 ms and 0.1% loss.
