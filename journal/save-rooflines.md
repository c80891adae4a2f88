# Saves at local speed: the present path, its rooflines and a design

Paths are below `internal/`. **Counts** are from strace, perf and heap profiles of a local cluster at bec081b2, one run each.
The machine was overloaded, so I took no times except WAN round trips (RTT, 250 ms). **Floors** are calculated from primitives that were measured on an idle machine:
LAN round trip 0.2 ms (0.65 ms with 1 MiB), fdatasync 0.2 ms (0.85 ms per MiB), a FUSE request with smbd's part 0.1 to 0.18 ms. † is inferred from the source. Nothing below was built when this was written.

Two traps for measurements:
- **The 98 kB is mostly accounting.** `/proc/PID/io` charges a whole 64 KiB folio for each dirtied page of the log, which is zero-filled in 64 KiB writes. For 5,000 saves of 4 KiB it says 88 kB each;
  `perf record -e block:block_bio_queue -p PID` says **28 kB**. In isolation, one 12 KiB entry is charged 74 kB, or 12 kB after a fill in 4 KiB writes, with the same device writes. Report device bytes.
- smbclient ignores `iosize` for `put`, and sends 8 MiB writes. Use go-smb2 for other sizes.

## Today

One SMB write (`edge/vfs/saving/checkpoint.go`), strictly in sequence: FUSE GETLK, FUSE WRITE, `File.Snapshot` (pads the block), `ReplicateDraft`, `Apply` of a checkpoint record, `WaitDurable`.
- Paired: segment write and fsync here, beside a call and an fsync there; then the log's fsync here, beside a call and an fsync there. 2 LAN round trips and 2 fsyncs deep.
  In a segment's first 256 KiB it is 1 and 1, but the whole payload is logged and sent again for each write, which is quadratic.
- Without a standby: segment fsync beside an upload (1 RTT or more), log fsync, wait for the update in flight (up to 1 RTT†), own update (1 RTT).
- Copies on the primary: 7 (FUSE, blocks, page cache, back from it, TLS, write buffer, socket). On the standby: 3 ([large saves](large-saves.md)). A payload gets 4 more† (bufferedkv, log buffer, `Get`, protobuf).

| go-smb2, one request at a time | FUSE requests | fsyncs on each filer, log + segment | Bytes written on each | To the second party |
|---|---|---|---|---|
| Paired, 20 x 1 MiB | 82 | 24 + 22 | 21.2 MB | 22.5 MB |
| Paired, 512 x 4 KiB | 1,049 (512 GETLK) | 517 + 480 | 12.5 MB, **6x** | 10.0 MB |
| Paired, 50 kB by rename | 68: 26 GETXATTR, 9 LOOKUP, 8 GETATTR, 4 LISTXATTR, 6 for directories, 3 SETXATTR | 7 to 9 + 0 | 110 to 127 kB | 70 to 110 kB |
| Paired, 4 KiB through the mount | 6 | 1.5 + 0 | 28 kB at the device; 14.5 kB are log entries | 15 kB |
| No standby, 8 x 1 MiB | 53 | 22 + 10 | 17.6 MB with the cache | **3.1 RTT a write** |
| No standby, 16 x 4 KiB | 61 | 41 + 0 | 2.0 MB | **3.0 RTT a write** |

Without a standby, one user's save of 50 kB by rename, in RTT:

| | Create | Write | Flush | Rename | Rename | Delete |
|---|---|---|---|---|---|---|
| SMB, document not open | 4 to 5 | 4 | 2 to 3 | 4 to 5 | 1 | 1 |
| Mount, document not open | 3 to 4 | 0 | 2 to 3 | 6 | 1 | 1 |
| Mount, document open | 0 | 0 | 3 | 2 | 1 | 1 |

The difference between the last two rows is leases and confirmations of names†, which no part below changes.

Allocation for 1 GB downloaded. Filer, 6.0 GB: `append(undecoded…)` in `bulk/download.go` 2.7, protobuf's byte fields 1.9 (frame, then chunk), FUSE buffers 0.5, copies for the standby's cache 0.4.
Hub, 4.0 GB: object read 1.0, decryption 1.0, `bytes.Clone` 0.9, `proto.Marshal` 0.9. An upload allocates 2.6 GB on the filer and 4.8 GB on the hub.

At 1 Gbit/s, MB/s in successive seconds: down 4, 16, 58, 123, 102, 120, 112, 115; up (after a heal) 2, 6, 19, 64, 115, 121, 116. **The steady rate is about 93%; the loss is the start.**

## Rooflines

| Row | Reference | Floor | Target | What it takes | Part |
|---|---|---|---|---|---|
| 20 MB | 75 ms | 75 + 20 x (0.3 FUSE + 0.65 hop), less up to 17 of overlapped fsync: 1.05 to 1.25x | 1.5x | Without any checkpoint it is still 2.1x, so the copies must go too | A |
| 2 MB in 4 KiB | 0.47 ms a write | + 0.1 FUSE + 0.2 hop = 1.6x; 1.85x with GETLK | 1.5x | **At the roofline.** No GETLK, and a hop of 0.13 ms. Without any checkpoint it is 2.6x | A, front end |
| 50 kB by rename | 7.1 ms | + 5 durable steps x 0.45 + 0.18 for each FUSE request: 3.0x with 68, 1.95x with 25 | 2x | **At most 25 FUSE requests** | Front end, A |
| Write-open, read | 1.1 ms | + 0.45 + 0.18 for each of 10 requests: 3.0x; 2.2x with 5 | 3x | `Confirm` and `WaitDurable` are 2 round trips; make them 1 | A, front end |
| `netbench` | | A mix of the three rows above, so 1.6 to 2.2x; not traced | 2x | Those rows, and the edge core's mutex | |
| p99 in the peak | 3.75 ms per MB | 150 ms is a file of 27 MB at 1.5x; the tree has up to 66 MB | 150 ms | Row 1; cache writes must yield to saves | A, C |
| No standby, large | 6.25 MB/s | 30 MB: 4.8 s + 3 RTT = 86%; 100 MB: 95% | 85% | With 4 KiB writes, at most 0.77 ms each, so one fsync | A, B |
| No standby, small | | Open, fsync, 2 renames: 5 RTT if pipelined, **4** if bytes and record share one. SMB's marker adds 1 | 4.5 | Both steps of B. The 9.5 was measured through the mount | B |
| Disk bytes | 28 kB | 12 KiB: two blocks and the records | 24 kB | One log entry a save; the rest is Pebble and metadata† | A |
| Allocation | | Under 0.1 GB with pools | 0.5 GB | No copy may allocate, not even one | C |
| 1 Gbit/s, 2 GB | 16.0 s | 16.9 s at 118 MB/s + 2 RTT = 92% | 90% | Full rate within 3 RTT | C |
| Commits of 50 kB | 1,250 a second | 875 a second x about 1.25 s for each† = 1,100 groups, 55 MB in flight | 70% | Today 6 MiB | C |

"Front end" (`frontend/fuse`, `frontend/smb`) is a fourth part without a design. **Three rows cannot be met without it.** [Measurements](smb-requests.md) later showed that the count of requests is the smaller cost.

## Part A: answer writes from memory

[What was built](held-writes.md) differs from this design.

Files: `edge/pair/{machine,partner,primaryterm,secondparty,confirm,takeover}.go`, `pair/{stream,localstore,salvage,partnerlink,recordset}`, `pair/drafttable` except `upload.go`, new `pair/heldwrites`;
`edge/filestore/{file,compact,staging}.go`, `filestore/{segment,extent}`; `edge/replica`, `edge/content`; `storage/kv`; `net/transport/{partner,attachment,direct*}.go`;
`edge/vfs/saving/{checkpoint,write}.go`, `vfs/locking/confirm.go`, the checkpoints of `workingcopy/records`; `testing/sim/simcontent`, `model/pair.pml`.

Keep unsaved writes **out of the ordered log**. There they would make everybody's fsync wait for their bytes, and block every update of the hub.

1. Contract. `PrimaryTerm.HoldWrites(record, tail) error` replaces `ReplicateDraft`, `Apply` and `WaitDurable` in `storeCheckpoint`. `record` is today's checkpoint record, and the latest one for a key wins.
   A batch that deletes the key drops the hold, which a save already does. Each hold carries the log's position, so that a late one cannot follow that deletion.
2. `File.Capture()` is `Snapshot` without padding. It returns a draft of the complete blocks, and the incomplete block's bytes as `tail` (file offset and data). Sequential writes then stay one extent.
   If the extent log must grow, fall back to `Snapshot`.
3. Paired. One call carries the stream ID, the record, the new blocks as an attachment straight from the segment's buffer, and the tail. Send it on the segment connection, so that it delays no confirmation.
   The standby verifies the CRCs, answers from memory, and writes behind. Bound that memory (say 64 MiB); beyond it the answer waits for the disk. Several calls of a file are in flight, and answers are in order.
   The primary writes behind too, from the same reference-counted buffer. Flush then finds at most one writeback step left, and no byte is read back or sent twice.
4. Loss of the partner. Each side stores its holds under a new key prefix `h` of `localstore`, outside the history, and fsyncs (in `Receiver.End` and `handleStreamEndLocked`).
   **Write the tail into a new segment** (`Open`, `WriteAt`, `Snapshot`). Padding it in place would give two machines different valid blocks at one index, which a later catch-up would trust.
5. Resolution of `h`. A new primary term applies them as checkpoint records in its first batch, and today's recovery does the rest. A machine that starts to follow drops them if the stream is of the
   term that sent them, and otherwise passes them to `salvage`. A term that pairs again sends its holds before `OnCaughtUp`. Decide whether a salvaged append may still become a version.
6. No standby. A hold is one `h` entry and one group fsync on this disk. Up to 64 KiB of new bytes go in the entry itself; a larger write fsyncs its segment first. The hub gets no record. B streams the bytes.
7. The marker stays as it is: durable in two places before a handle's first answer. A marker without a hold after recovery is the case to report to the operator and the user.
8. Then, each measured alone: `Confirm` that also waits for the fsync (one call for a write-open); a payload logs only its new blocks; no `bytes.Clone` of payloads; one log entry for a save of 4 KiB.

The alternative to build and compare: keep a record for each write, and wait only for `Sender.Confirm` (no fsync) with the blocks in that call. It is far less code, but keeps the padding and the shared fsync, and does nothing without a standby.
Add two mutations: the standby forgets its holds; a hold is answered before the standby has it.

## Part B: pipelined write-through

[Built](pipelined-write-through.md), with another step 3.

Files: `edge/pair/{registry,durability,claim}.go`, `pair/{writethrough,registryclient}`, `pair/drafttable/upload.go`; `edge/filestore/{early,store}.go`, `filestore/{upload,checkpoint}`;
`hub/registry`, `hub/{verify,archive}.go`; `edge/vfs/saving/saving.go`.

1. **The registry answers "accepted" to an old sequence without applying it.** With two updates in flight, reordering would lose an acknowledged save. Add `previous_sequence`: the state machine refuses
   an update whose predecessor is not applied, and `registry.Serve` first waits for that, within the call's timeout. An old hub ignores the field, so gate it on the hub's version.
2. `Writer` keeps a queue of updates in flight (say 16, and `updateBytes` in all). It sends as soon as a batch is fsynced here, and advances `storedPosition` only over a prefix of accepted ones.
   After any failure it returns all unacknowledged keys to `pendingKeys`, and the next update names the last acknowledged sequence. Send a heartbeat only when nothing is in flight.
   `delta.digest` must be copied for each update. `Client.IsPackCollected` describes the last call, so return it from `Call`. `RecordWriteThrough` must not go backward. This gives 5 RTT.
3. A draft up to 255 KiB is encoded but not uploaded by `ReplicateDraft`. Its pack rides in the update; the hub node stores it (`blob/local.go`), removes it from the request, and then proposes.
   Raft and the stored formats see no bytes, and the chunks enter the filer's cache only after the acceptance. Bound the packs in flight, and fall back to today's path above that. This gives 4 RTT.
   The cost: later updates wait for that object write, and the bytes are unpaced on the control connection. Compare with a store at 200 ms and with 1% loss.
   An update with contents also makes a `Retain` commit in a shard first (`hub/verify.go`); overlap or batch it.
4. Large saves. `early.go` already uploads behind a writer. Without a standby, start at once instead of after 4 MiB, and overlap passes, since each now ends with an idle round trip†.
   Bound the backlog in time (about 2 s at the measured rate), not 16 MiB, so that a flush fits a client's timeout on any link. Then delete `throttleWrites`, which duplicates it (its call is in A's `write.go`).
   Measure through the mount until A's step 6 lands.

## Part C: transfers

Files: `net/bulk`, `net/wire`, `net/transport/codec.go`; `edge/filestore/{fetch,limiter,cache,warmer,freelist}`; `hub/blob`; `storage/{bucket,objectstore}`; `core/{chunk,packstore}`; `edge/committer/dispatcher.go`.

1. Filer. Let the codec hand a frame over without a copy, and assemble each chunk once, in a pooled buffer of its announced length. Count its references: the waiting readers and the cache writer.
   Decompress into pooled buffers. Read the standby's copies into pooled buffers too. The 0.5 GB of FUSE buffers is the front end's pool, which the collector empties†; less garbage may end that.
2. Hub. Read ranges into a pooled buffer, decrypt in place, and write frames from the chunks, without a `ChunkList`. The chunk cache takes reference-counted buffers from size classes, and recycles what it evicts.
   Do the same for `putPack`. In tests, overwrite every released buffer, so that a use after release fails its hash.
3. Start. Three ramps multiply†: the pacer (4 MB/s, then at most 60% more for each feedback delay), the limiter's pool (16 MiB, against 31 MB in flight at this link), and the read-ahead window (4 MiB).
   Keep the measured capacity across idle time and reconnections, let the warm-up measure it in both directions, and size the pool and the window as capacity x RTT. Until the first queue is seen, double for each RTT.
   The emulator has no congestion control: check with real TCP, where 16 warm connections hold only 20 MiB. `lossy-link` and the hand-off latency beside a large upload must not get worse.
4. Commits. Size `maxCommitWeight` and the small pool as capacity x measured commit latency, with a cap in bytes and in groups. First trace the 1.25 s: two RTT and one object write explain 0.45 s,
   and the rest is probably the hub's verification and its archive†. A reconnection of 40 offices must still pass the hub's admission.
5. Cache writes, the warmer's too, wait while a save's fsync is slow ([large saves](large-saves.md#what-remains)).

## Order

No part depends on another, except that the large save over SMB without a standby needs A6 and B4.
