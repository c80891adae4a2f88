# The start error for damaged credentials advised emptying the data directory

**Found by.** A model-run check that flipped three bits, one at a time, in each file of a standby's credentials directory. An independent, model-run test of the operator's tools found the same for `deployment-id`.

**How it showed.** Nine of the 12 flips kept the node from starting. For `deployment-id` the error advised emptying the data directory, which may hold uncommitted saves.
The emptied directory was then bound to the damaged ID, and the next restart failed too.
For `authority.crt` it named `node.pem`. The manual had no repair.

**Cause.** Both errors compare two files, and blamed only one.

**Fix.** `deployment-id` has a copy. If the two differ, the filer starts, and learns the ID from the hub again. Both errors name both sides. The manual gives the repair, `leasefs join` with a new token, which worked after all 12 flips and keeps the data. After other damage the node still does not start by itself:
it has no second copy of its key. `revocations.json` and `hubs` have no checksum, so a flip that leaves them well-formed is not detected.

**Test.** `damaged_deployment_id_demands_two_wipes`, `credentials_bit_flip_is_misreported`.
