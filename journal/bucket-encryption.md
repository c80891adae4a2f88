# Encrypting the bucket

## Problem

Packs went to the object store as they came from the filers. The archive was about to add names, ACLs and the certificate
authority. The blob service reads a pack's index and then runs of chunks with ranged requests, and that had to stay.

## Options

| Option | Why not, or cost |
|---|---|
| The service's own encryption | Does nothing for a directory, or against whoever has the bucket's credentials |
| Seal each chunk inside the pack format | The index stays readable, and its hashes confirm guessed files. The archive, the collector's state and compaction would each need their own code |
| A header with a salt, then blocks with counter nonces | A ranged read needs the header first: a second request, or a cache that goes stale when compaction rewrites a pack under the same name |
| No header, and nonces derived from the name and the block index | Compaction and repair rewrite a name with other bytes, which would reuse a nonce |
| **Self-contained blocks with random nonces, under a key derived from the object's name** | 29 bytes per 16 KiB (0.18%), and a read fetches up to 32 KiB more than it needs |

Only the last was built; the others were rejected on paper. It is a wrapper around the store's interface, so no caller changed
except one line of pack repair. The derived key keeps the number of random nonces per key tiny and binds an object to its name. The last
block is always short, so truncation at a block boundary is detected. Blocks of two writes of one name could be mixed by whoever
can write the bucket; chunk hashes catch that for packs.

Sealing and opening 4 MiB took 8.2 ms together on one core of a heavily loaded machine, about 1 GB/s each way. An office's link carries
6 MB/s.

## A wrong key

With authenticated encryption, a wrong key looks exactly like damage, and the blob service repairs damaged packs by overwriting
them. So the key is checked before the first operation. The first version had one check object. That made a single flipped bit
disable the whole store, so now any of the first 16 objects proves the key, and the check object only decides between two keys that
write to an empty store.

## Left out

There is no key rotation. Each block has a version byte, but a second key would need an identifier and a rewrite of every pack.
