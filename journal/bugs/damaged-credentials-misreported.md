# The start error for damaged credentials advised emptying the data directory

**Found by.** A model-run check that flipped three bits, one at a time, in each file of a standby's credentials directory.

**How it showed.** Nine of the 12 flips kept the node from starting. For `deployment-id` the error advised emptying the data directory, which may hold uncommitted saves.
For `authority.crt` it named `node.pem`. The manual had no repair.

**Cause.** Both errors compare two files, and blamed only one.

**Fix.** They name both. The manual gives the repair, `leasefs join` with a new token, which worked after all 12 flips and keeps the data. The node still does not start by itself:
it has no second copy of its key. `revocations.json` and `hubs` have no checksum, so a flip that leaves them well-formed is not detected.

**Test.** `credentials_bit_flip_is_misreported`.
