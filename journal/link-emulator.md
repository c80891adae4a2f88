# The link emulator has two modes behind one loopback address

## Problem

The local cluster needs delay, a rate, a shared queue and silent cuts without root, and real packet loss at
MTU 1,500 with root. The development kernel has no `netem`. `dev link --loss` must work on a running cluster
whose offices have files open.

## Options

| Option | Outcome |
|---|---|
| A TCP proxy that also fakes loss with stalls | Not built. The proxy ends each connection, so the nodes' own congestion control never sees the path, and the collapse of Cubic under loss is the thing to be tested. |
| A network namespace per office, joined by TUN devices | Not built. Samba's port, the console and an S3 server on the host's loopback would each need a relay, and adding loss to a running cluster would mean restarting its filers. |
| A TUN device on the host, with addresses from 198.18.0.0/15 | Not built. If the supervisor died first, nodes would dial those addresses through the default route. |
| A proxy by default, and a TUN device that takes over the same 127.x address | Chosen. |

A /32 route in the `local` table is more specific than 127.0.0.0/8, and with `route_localnet` it sends one
loopback address into a TUN device. The emulator returns each packet with source and destination exchanged.
The checksums stay valid, because a sum ignores order, so there is no NAT table. Route and device vanish with
the process, and no traffic can leave the machine. The cost is that all hub nodes share one IP address.

Each cluster reserves a whole 127.N.0.0/16 through an abstract socket name. A port that is probed as free
could be taken while its node is down; a private address with a port below the ephemeral range cannot.

## Measurements

One connection, four seconds, payload only, 32-core AMD EPYC virtual machine:

| Setting | Streams | Packets |
|---|---|---|
| No delay, no limit | 4,963 Mbit/s, 0.19 ms | 1,378 Mbit/s, 0.09 ms |
| 100 ms, 50 Mbit/s | 49.99 Mbit/s, 102.2 ms | 43.9 Mbit/s, 101.6 ms |
| 10 ms, 1 Gbit/s | 999.7 Mbit/s, 12.1 ms | 950 Mbit/s, 12.4 ms |

Round trips are about 2 ms long, which fits one millisecond of timer rounding per direction; I left it. The
packet figures include headers' share and slow start. Forty idle offices started in 11 s on a busy machine,
and their supervisor used 16 to 25% of a core and 160 MB, mostly in system calls. Four hundred were not tried here.

## What the proxy has to fake

A proxy that resumes the moment a cut heals would hide the worst property of TCP after an outage, its
retransmission back-off of up to 120 s. The proxy therefore retries a stalled stream on Linux's schedule, and
charges a round trip for each handshake. It has no slow start, so first transfers look faster than with `--packets`.

Foreign traffic is a fluid that slows the queue's draining. A goroutine that adds packets every 2 ms would
have done the same at 500 wake-ups a second per link.
