# SMB writes are answered from memory

## Problem

Each SMB write was a durable transaction: four fsyncs and two LAN round trips in a pair, and three WAN round trips without a standby. [The rooflines](save-rooflines.md) have the counts.
An answered write must stay recoverable, because Linux's client reports a successful close after a failover. [The pair's manual](../docs/development/pair.md#unflushed-smb-writes) describes the result.

## Options

| Option | Verdict |
|---|---|
| A *hold*: the checkpoint record outside the log, in both memories, fsynced when the partner is lost | **Built** (`3d2d64cd`). |
| Keep a record in the log for each write, and wait only for the standby's memory | **Not built, so not measured.** It needs the same hop, and does nothing without a standby. The store can also make such a record durable before its bytes, so a power loss would leave a damaged version of an appended file. |
| A log position in each hold, so that a late one cannot follow its deletion | Replaced by the *guard*. Positions need tombstones on the standby. "A hold counts while its guard exists" needs none, and a guard without a hold is the report of a loss. |
| Leave the last block unpadded, and send it as a tail | Not built. Padding doubles the bytes of 4 KiB writes and fragments the draft, but building and receiving a hold take only 0.09 of a write's 1.4 ms. |
| Put small writes into the stored hold, for one fsync without a standby | Not built. With two, a write takes 0.6 ms in the filer on a loaded machine; the link needs 0.77 ms for 4 KiB. |
| Store the marker and the guard at the open | Not built. It would save the first write one fsync, or one WAN round trip, and would fail clients that have written nothing. |

The hard part was not keeping the writes, but knowing that a kept hold is the **last** one: an appending client may continue only then. A flag would have needed a durable write before each answer.
The rank says it for free, because every change of second party raises it before anything is answered.

The design had no bound on what a crash of both filers loses. An ordinary server has one, so a hold also becomes an ordinary checkpoint after a second. Most saves end before that.

## Results

`leasefs-bench smb-saves --cases large,small-writes --rounds 5` on an idle machine with 32 cores: medians of three alternating runs, in milliseconds.
The later build had timers in it, and includes other changes of the same day, such as the polling of FUSE requests.

| | Samba | `8e923fb5` | After | Ratio | Target |
|---|---|---|---|---|---|
| 20 MB in 1 MiB writes | 61 to 66 (once 144) | 221, 214, 203 | 134, 142, 139 | 3.3 → **2.2** | 1.5 |
| 2 MB in 4 KiB writes | 157 to 165 | 1,715, 1,701, 1,575 | 702, 686, 721 | 10.5 → **4.3** | 1.5 |

**Both miss their targets.** Each change by itself, in single runs on a loaded machine:

| Change | Gain |
|---|---|
| Holds, with a queue on the standby (`3d2d64cd`) | 20 MB: 299 → 215 ms. 4 KiB writes: 1,400 → 538 ms. Without a standby, 1 MiB writes: 17 → 55% of the link. [Part B](write-through.md) does the rest. |
| Blocks go to the standby from the write's buffer, beside the local write and the hold's call (`ffae40b6`) | The filer's time for 1 MiB: 2.9 → 1.9 ms |
| The benchmark takes the name's lease before it starts the clock | 100 ms of each of those saves. **This is the benchmark's gain;** both columns above have it. A save under a new name still pays it. |
| A small payload is logged without its padding (`7c7cbc4a`) | A save of 4 KiB writes 32.9 → 22.5 kB to each device (target 24), for 3,000 saves in an outage. Half of that is the zero fill of the growing log. |
| The log is filled in pages | None at the device. `/proc/PID/io` says 22 kB instead of 146. |

## What remains

| Median on the idle machine, ms | 4 KiB | 1 MiB |
|---|---|---|
| Samba and the client, without a filer | 0.33 | 3.2 |
| FUSE and the rest of the front end, by subtraction | 0.34 | 0.9 |
| The filer's own write, and its hold | 0.13 | 0.8 |
| Waiting for the standby | 0.63 | 1.9 |
| Of which the standby's handler | 0.04 | 0.3 |

The hop is most of the gap. The rooflines assumed 0.2 ms, and 0.65 ms for 1 MiB. Here it passes through the emulator's proxy, a third process, and each of about six wake-ups of an idle processor
probably takes 0.1 ms. I did not measure a real LAN. With the assumed hops the ratios would be about 3.0 and 1.7. No design that waits for a second machine meets 1.5 for 4 KiB writes here:
the allowance is 0.16 ms, and FUSE alone takes more.

## Faults found

| Found by | Fault | Fix |
|---|---|---|
| The pair's random test, 2 of 3,000 seeds | A write that was on the survivor's disk was deleted from it when the standby returned. A crash of both then lost it. | An outdated stored hold stays until its save ends. It is salvaged, never adopted. |
| `renamed_directory_orphans_checkpoint`, after the change had landed | In an outage a restarted primary outranked its standby, which had the only holds. Their salvage named a directory that had since been renamed, and so had another ID. | A primary fetches its holds before it serves, and its appenders can continue. If the standby is away, that directory cannot be renamed until the link returns. |

I had taken salvage for a safe default. It is one only for names that the hub knows. One case is left: if the standby is away, and that new directory also collides with another office's,
the copy is listed under the directory's former ID.

## Tests

`smb_writes_survive_power_loss` stops ext4 without its log on one filer, on both, and on a survivor. The pair's random test checks that no answered hold is lost or adopted outdated.
The simulation catches `standby-forgets-holds` at once, and `answer-before-standby` after about 1,100 seeds from 3000000000. `model/pair.pml` does not model holds.

`parallel_smb_writes_survive_failure` demanded every answered write after a kill of both filers. It now demands that if the clients have paused before, and otherwise only the flushed ones and no hole.
