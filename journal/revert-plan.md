# A revert plans by documents and sets

**Problem.** `revert` undid each name by itself, from rows that it selected by their present paths and read once. Independent tests and a review wrote 24 scripts in which it deleted a colleague's file, left files encrypted, mixed a file set or lifted a restriction, mostly with exit status 0.

## The plan

1. The *scope* is the path, and the present path of each directory that has been beneath it. It grows to whole sets.
2. The other offices' leases in the scope are recalled, which commits their backlogs.
3. Each set gets one time: that of the last change that is not the user's.
4. File IDs and document IDs link each present name to the *sources* whose earlier files it holds. It changes only after they are restored. Names in a cycle change in one call.
5. Each file passes through `restore`'s limits and `restore.PlanReplacement`.
6. The log is read again, and a new row of the user starts another plan, up to three.

## Options that were rejected

These were reasoned about, and not built.

| Option | Why not |
|---|---|
| Call `restore` for each document | It keeps the present permissions and spelling, removes nothing, and takes one lease at a time. A revert shares its checks, and keeps its own order of steps. |
| Apply all of a version's limits | They include the user's own `chmod 000`, and the private directory into which the user has moved the file. So a file's limits apply only if somebody else has changed it under a later name, or it has left the scope. |
| Link names by the rows' destinations | A temporary name that all renames share would link every file to every other. File IDs do not. Destinations serve only where retention has removed the version with the ID. |
| Add the other name of each move to the scope | A name that is reused daily, such as a scanner's, would have the user's unrelated work reverted outside the path. |
| Wait for the offices' reported backlogs | Reports come every 10 s, and do not say where the backlog is. Every revert would wait, and an unrelated upload would fail it. |

## A wrong guess

Thirteen scripts passed with a build in which every revert with a file to restore failed, because a stored version has no key. They check only that no harm is done. The tests in `test/cli/revert_test.go` compare whole trees.

## What remains

- A save with the writes of [several users](coauthors.md) is listed, and not undone.
- The hub lists a bounded number of leases for each shard. Beyond that, the revert says that it may have missed a backlog.
