# The lease term, the clock margin, and where the countdown lives

## Problem

The hub may regrant a cut-off office's name only when that office has certainly stopped using it, although the
two never compare clocks, and although the hub's leader may change while it counts.

## The margin

The holder counts the term T from before it sent a renewal; the hub counts W from after it received it. With
clocks within ±ρ of true speed, W = T(1+ρ)/(1−ρ) + ε. Offsets and round trips drop out.

| ρ | W for T = 30 min | |
|---|---|---|
| 0.05% (the kernel's NTP limit) | 30 min 2 s | Unsafe while chrony slews, which it does at up to 8.3% by default |
| 10% (the most Linux allows) | 36 min 40 s | Chosen |

ε is 250 ms. 1 s would be invisible beside a margin of 400 s, but the same formula bounds the wait for
an office's 3 s of freshness, where each creation pays it after a cut: 4.7 s instead of 3.9 s.

A long term is a choice about users, not safety. An office works through a 20-minute outage without conflict copies,
and others wait up to 36 min 40 s for its files. Grants therefore carry a `shared` hint when another office has written
the name in the last week, and the edge returns those leases when they are idle.

## Where the countdown lives

1. Every renewal in the log. Simple, but 400 offices and 16 shards make 6,400 entries a second on an idle system,
   more than its real work.
2. Renewals in the leader's memory, and each new leader starts again at W. Safe, but elections postpone expiry for ever.
3. Memory, plus checkpoints. Chosen.

In 3 the log holds one number per session: a wait that outlasts every term granted, counted from any later time. A
renewal stays in memory while that number covers it. For a silent session the leader lowers it every 2 s, and lowering
it to zero is the expiry. The first sketch had three mechanisms (expiry entries, checkpoints, and the largest term ever
granted, for a shortened T); they turned out to be the same number.

From the moment a checkpoint is proposed, renewals of that session go through the log and raise a serial number on
which the checkpoint is conditional. That is the whole solution to "renewal races revocation": the log orders them.
Entries are also conditional on the leader's term, and a renewal is answered only after a quorum confirms the leader.

Time from a cut to the regrant, in virtual time, with T = 30 s (W = 36.9 s) and the shard's leader losing power again
and again:

| Between crashes | No checkpoints | Every 2 s | Every 2 s, the first after 0.5 s |
|---|---|---|---|
| No crash | 36.6 s | 36.6 s | 36.6 s |
| 10 s | not in 10 min | 44 s | 42 s |
| 6 s | not in 10 min | 52 s | 47 s |
| 4 s | not in 10 min | 68 s | 58 s |
| 3 s | not in 10 min | 155 s | 204 s |
| 2 s | not run | not run | 144 s |

(The cut comes up to a second after the last renewal.) The second column shows the flaw that led to the third: a leader
that lasts under 2 s never writes a checkpoint. The early one is worse at 3 s, where a leader now gets in one checkpoint
of 0.5 s and dies before the next, but it makes progress with any leader that lasts 0.75 s. It costs one logged renewal
for about half of the healthy sessions after each election.
