# Versioned buckets, throttling, and the contracts of three libraries

## Object Lock

Object Lock protects a version, not a key. One PUT to a manifest's key made its backup unrestorable, and so would a delete marker.

| Option | Verdict |
|---|---|
| Store version IDs in the manifest | It changes the format, and the manifest itself still has to be found. |
| Try older versions after damage | Listings would still miss objects behind delete markers, and report the newest sizes. |
| Read and list the first version of each key | **Built.** A repository never replaces an object, so the first version is the object. Old repositories need no migration. |

It costs one listing for each read of a versioned repository. A service or policy that refuses `GetBucketVersioning` is read as before, without this protection.
A new key could also block every restore: `restores/text` did not parse, and `restores/18446744073709551615` overflowed the generation. A record now counts if it decrypts, or if a restore can have written its number.

## Throttling

A command ended after the SDK's three attempts, about 3 s. More attempts in the SDK would hide throttling from the hub's limiter, which needs it to lower its rate.
So the commands (`backup`, `fsck`, `hub restore`) repeat a request for up to two minutes after throttling or status 503. They share `RetryingStore` with the collector.

## The libraries

| Suspicion | Finding | Change |
|---|---|---|
| `s3.go` sends no checksum | Half true. It sent SHA-256, but `PutObject`'s documentation requires `Content-MD5` or `x-amz-sdk-checksum-algorithm` under Object Lock. MinIO does not; Amazon S3 was not tried. | The algorithm is named. |
| A versioned bucket never frees space | True: a deletion adds a marker, and a compaction a version. | Both delete the noncurrent versions, unless a policy or lock refuses. A listing after every PUT would slow saves, so a PUT to such a bucket is conditional first. A replacement is then uploaded twice. |
| Pebble's scheduler is meant for tests | True, and the comment was wrong: without its goroutine, nothing reacts when a flush raises the concurrency limit from 2 towards 4. | Pebble's default, which wakes ten times a second. In one idle run of 10 s, three nodes used 216 ms of CPU time instead of 176. |
| `TickQuiesced` is deprecated | True. `Tick` would use Raft's unseeded election timer, which the simulation cannot repeat. | A follower calls `ForgetLeader` when the leader's lease ends. |
| A dropped `ReadIndex` is not repeated | True by the documentation. One lost request blocked all later confirmations of the term. No run is known to have lost one. | Repeated after four ticks. |

No test was changed. `TestContract` also runs on a versioned bucket.
