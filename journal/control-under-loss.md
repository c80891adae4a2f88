# Mirroring small writes on a path that loses packets

## The problem

TCP delivers in order, so a lost packet holds back every later byte of its connection for a round trip, or for a
retransmission timeout if nothing follows it. Three thin streams suffer from that:

- Control calls. At 250 ms and 1% loss, during a transfer, their p99 grew by 250 to 970 ms.
- The grants of a download. At 330 a second, some grant was nearly always being retransmitted, and the hub sent in bursts.
  That is why downloads were slower than uploads; [the first guess](bulk-pacing.md) was wrong.
- The pacer's probes.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Repeat a late call on the spare connection | A call is late only after a round trip, when TCP retransmits anyway. |
| Send every call twice | Doubles the hub's work. A recall goes to one of two equal polls. It does nothing for grants and probes. |
| QUIC | A loss still costs its own call a round trip. quic-go has no BBR, and UDP needs firewall changes and a fallback. |
| Stripe one stream over several sockets | Every socket becomes essential, and both ends must agree on a framing. |
| **Copy small writes, with their stream offsets, over two more connections** | Chosen. |

The copies are TLS ciphertext, merged beneath TLS, so gRPC and the hub's handlers see each request once, and a wrong
copy can only end the connection. The first socket still carries every byte, so a mirror may fail at any time. A hub
node of an earlier release answers `Unimplemented`, and the filer goes on without mirrors.

A stream of 50 packets a second is blocked for 14% of the time at 250 ms and 1% loss. By calculation, two connections
are both blocked for 2% of the time, and three for 0.3%, which is why there are two mirrors. A third gained nothing in two runs.

## The gain by itself

Three runs each on 8-core machines, at `77f328c` with and without mirrors. [Real TCP](real-tcp.md) describes the workloads.

| 1% loss | Without | With |
|---|---|---|
| Saturated download at 250 ms: share of the link | 59-70% | 90-93% |
| The same: growth of control round trips, p99 | 313-821 ms | 56-81 ms |
| Saturated upload: share of the link | 89-92% | 90% |
| The same: growth, p99 | 479-639 ms | 61-89 ms |
| Morning peak: p99 open wait, seeds 1 to 3 | 635, 611, 689 ms | 589, 542, 690 ms |
| The same for lease moves | 993, 1567, 1176 ms | 833, 1193, 908 ms |

I expected more at the peak. Its slowest opens wait for file bytes, not for the lease.

## The cost

At that peak each office sent about 40 kB/s and received about 55 kB/s more, 1% of its link. A filer can have 32 connections to
the hub instead of 12. Mirrors therefore start only after the kernel has counted a retransmission or an out-of-order
packet on one of the filer's connections, and stop ten minutes after the last, or when the office is idle.

## What failed

The first version copied any write within a token bucket of 64 KiB, so that a 50 kB file would be mirrored whole. But each
download batch starts on a connection that has just been idle, so its first 64 KiB crossed the link three times,
unknown to the pacer. A 10 Mbit/s link fell to 72%, with queues of 150 ms. Bulk connections now copy only writes of up to 2 KiB.
