# The code against its libraries

The tests ran against one well-behaved MinIO, one kernel and honest peers. So each dependency's source or documentation was read
against the code that calls it. Each fix has a test; where a row says "failed", that test was run on the old code.

## S3 (AWS SDK 1.51.6)

| Checked | Found | Now |
|---|---|---|
| Timeouts | The SDK exempts S3 from its default read timeout. A silent connection used up the caller's whole deadline, or hung a caller without one. Failed. | An attempt ends after 20 s without a byte either way. |
| 409 `ConditionalRequestConflict` | S3 documents "retry"; the SDK does not. Failed. | Retried. |
| A body that ends early | The SDK's retries stop at the header. Failed. | Three attempts. |
| A service that ignores `Range` | Bytes from offset 0 were returned, which decryption would report as damage. Failed. | `Content-Range` is checked. |
| Foreign keys in a listing | The `PREFIX/` object that a web console makes for a directory is no valid key. The key check reads the first listed objects, so it would fail a new store. Failed. | Skipped, as the directory store did. |
| Paging | Short and empty pages were handled. A truncated page without a token ended the listing silently, and order was assumed. | Both are errors. |
| `If-None-Match` ignored | The docs said "should honor". Two collectors could then act on different sweep records. | One probe before a process's first conditional write. |
| Deleting a missing key | An answer of `NoSuchKey` was an error. Failed. | Success. |
| Session tokens | Read once, so they expired. | The file is reread every minute. |
| Throttling | `SlowDown` and 5xx are retried. Passed on the old code. | |
| A conditional write whose first response was lost | It reports "exists"; all three callers handle that. | |
| Batch deletes | Not used. | |

The SDK's `WithReadTimeout` was the first choice. It sets a deadline when a read starts, and net/http starts that read while the
connection is idle, so idle time and the upload both count against it. Hence a connection whose writes also extend the deadline.

Left: 10 idle connections per host, which costs handshakes above that concurrency; not measured. No real Amazon S3 was used.

## gRPC 1.85 and protobuf

**A length limit does not bound memory.** An empty repeated message is 2 bytes on the wire and over 150 in memory. With a hub node's
`RLIMIT_DATA` 768 MiB above its use, one commit of 30 MiB, under every documented limit, ended it with "cannot allocate memory". The
validator counts mutations only after decoding. A pack's chunk list was decoded the same way.

| Option | Verdict |
|---|---|
| Lower the length limit | It would have to be about 1 MiB; real commits are larger. |
| Count elements per message type | One rule for every repeated field, and new fields would lack theirs. |
| Walk the bytes with the descriptor and add up structure sizes | Chosen: package `wire`, as the gRPC codec and for embedded messages. |

Messages up to 64 KiB skip the walk. For 10,000 small mutations, decoding takes 5.8–6.1 ms instead of 4.6–4.9 ms (three runs).
`TestOversizedInputIsRefusedUnderAMemoryCap` also sends an oversized message, name, attribute and manifest, and each gets an error that names its limit.

**Strings must be UTF-8.** File and attribute names were checked, account names were not. A save by a user with a Latin-1 name panicked in encoding. Failed.

Request headers could take 16 MiB a call, now 16 KiB; this one has no test. Only the server sends keepalive pings, so its ping policy cannot close a
connection. Left: nothing bounds the sum of one authenticated node's concurrent control requests.

## Raft 3.7: no mismatch found

- With asynchronous storage, responses must wait for the append's durability. They do, in order. An append that only moves the commit index is not synced, which loses nothing.
- Only stable entries are handed out for applying in that mode, and state and log share one write-ahead log, so the applied index never passes the log after a crash.
- `ApplyConfChange` runs before the entry is stored as applied. The library still refuses a campaign or a second change until then.
- `ReadIndex` is asked only after the leader has applied an entry of its term, and callers wait for the returned index. That also covers the library's shortcut for one voter.
- Every snapshot is reported, and carries the metadata of the state that was really sent.

Left: the library's warnings are logged at debug level.

## Pebble 2.1: no mismatch found

The suspicion was that `LogData(nil, Sync)` is an empty batch, which `Commit` skips. It is not: emptiness is by length, and the record has a
tag. `Close` syncs the log. An iterator's error surfaces in its `Close`, before `Scan` returns. `Get` copies before closing, and the scan callbacks
that keep a value clone or decode it. Left: a failed background flush is only logged.

## FUSE and Samba 4.17

Samba retries a pending open from the start, every second. Without a standby, each write-open asks the hub to confirm its lease, and the answer serves only the
operation that waits for it. A retry waited 100 ms at most, so in a more distant office no retry could succeed, and the open ended in a sharing violation after 70 s.
The test shows that at 200 ms when this fix alone is removed. A confirmation now waits for its round trip.

That retry wait was meant to be 10 ms, but the deadline was polled every 100 ms. `acl_xattr:ignore system acls` forces modes 0666 and 0777, and signing
is optional by default; see [safe defaults](safe-defaults.md). Reuse of request buffers, size probes of attributes, directory offsets and
late releases were read and are handled.

## Decoders

Each fuzzer ran for 12 s on four workers, and none found a failing input. `FuzzDecodeNode` ended with the fuzzing engine's own
"context deadline exceeded" at the time limit and no input; 500,000 executions by count passed. `FuzzPutPack` (1,000 executions) and `FuzzLoad` (5,800) got little from so short a run.

| Decoder | Fuzzer (* new) |
|---|---|
| Size of a protobuf message | `FuzzDeductStructures`* |
| Hub, Raft, pair and segment requests | `FuzzHandleAnswersAnyRequest`, two `FuzzHandle`, `FuzzCallSegment` |
| Chunk, pack index, manifest node | `FuzzDecode`, `FuzzDecodePackIndex`, `FuzzDecodeNode` |
| Upload and download streams | `FuzzPutPack`, `FuzzDeliverChunks` |
| Cache record, extent log | `FuzzDecodeRecord`, `FuzzDecodeLogRecord` |
| Encrypted object, bucket key, S3 URL | `FuzzDecrypt`, `FuzzParseKey`*, `FuzzOpenS3`* |
| Archive object and its key | `FuzzDecodeObject`, `FuzzParseKey`* |
| Token, identity, revocations, hub list | `FuzzParseToken`, `FuzzParseIdentity`, `FuzzReadRevocations`*, `FuzzLoadHubs`* |
| Security descriptor | `FuzzIntersect` |
| Configuration, sizes and rates, companion templates | `FuzzLoad`, `FuzzSetValue`*, `FuzzTemplate`* |
| Names | Three in `namespace` |
| Restore time, loss, emulated packets, machine list, fault records | `FuzzParseRestoreTime`*, `FuzzParseLoss`*, `FuzzReflectPacket`, `FuzzParseMachineList`, `FuzzLoadAndCheck` |

Not fuzzed: records that a node reads back from its own checksummed store, sweep and deployment records (library decoders behind authenticated
encryption), and text from `/proc` and Samba's tools.

## Hand-written code beside a library

| Code | Library | Outcome |
|---|---|---|
| A process's descriptors, and the search for `notifyd` | `prometheus/procfs` | Replaced. |
| A thread's exit flag | The same | Replaced, and put back: the library adds three system calls and scans 40 fields, and every close of an SMB write handle asks. |
| Groups and pending signals of `status`; `syscall`, `children`, `mem` | The same | Kept: it reads none of them. One function now finds a field for three former parsers. |
| `fdinfo` | The same | Kept: it matches regular expressions against each line, and SMB requests read this file. |
| Security descriptors in `ntacl` | `cloudsoda/sddl`, also its revision of November 2026 | Kept. It converts between bytes and SDDL text, and exports no entry or SID, so evaluation would need a parser of that text. Samba's offsets also count from its own header. |

`deadcode -test ./...` finds no unreachable function. Without `-test` it lists only packages for tests.
