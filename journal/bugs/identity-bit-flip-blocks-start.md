# A flipped bit in `identity` kept a node from starting

**Found by.** An independent, model-run test of the core.

**How it showed.** A standby refused every start, because its data directory seemed to belong to another node or deployment.

**Cause.** `identity` and `deployment-id` had no redundancy.

**Fix.** Each has a copy. If either matches, the node starts and rewrites the other. Damaged credentials need [a new token](damaged-credentials-misreported.md).

**Test.** `identity_bit_flip_blocks_start`.
