# A creation got `EACCES` during another office's `rm -r`

**Found by.** A [load on the real programs](../checker-review.md#attempts-on-the-real-programs), once. A build that logged the origin of each refusal repeated it in 1 of 7 removals with a restart of the hub, beside 600 creations.

**Cause.** The kernel repeats a call only once after `ESTALE`, so a second outdated path was reported as in use. That is right for two moves, but `rm -r` removes one directory after another, and nobody uses the path. The hub's restart only made the first attempt wait.

**Fix.** Before it refuses a second attempt, the filer asks the hub for the directory's path, and fails with `ENOENT` if there is none.
My first fix looked only for an absent name in the catalog, which cannot tell a removal from a move, and two tests of moves failed.

**Test.** `TestCreationWhoseSecondAttemptMeetsARemovedDirectoryFindsNoPath`.
