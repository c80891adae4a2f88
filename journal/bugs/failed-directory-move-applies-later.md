# A directory's move or removal took effect after its call had failed

**Found by.** A model-run audit of random calls under faults, and a review of the documented limits.

**How it showed.** `mv` of a directory just after a silent cut failed with `EHOSTUNREACH`. When the link returned, the connection delivered the request and the hub applied it.
A request of a failed primary could likewise be applied after the failover.

**Cause.** The hub could not tell whether anybody still waited for a request.

**Fix.** Each renewal carries the leader's monotonic clock, and each attempt has a deadline by that clock. The leader checks it, and the office's epoch, just before it proposes the decision.
A call whose outcome is unknown fails only after the deadline. A cancellation at the reconnect would not do, because the delayed request precedes it in the connection.
The first version ignored a reconnect during that wait, and extended the deadline for attempts during a cut. An independent test showed that a move then failed although a working link had applied it.

**Cost.** An operation that takes over about 3 s is repeated with twice the time, up to 15 s. A cut during such a repetition blocks the call for up to 19 s instead of 5.

**`rmdir` no longer depends on the answer.** An earlier proof assumed that the hub must decide. The filer now first asks for every name in the directory, which changes nothing, and then logs the removal like an `unlink`.
That takes the same round trip. The hub still decides if an expired office has a lease there, or the change feed lags.

**Still open for a move, with proof.** If the hub has decided before the deadline and its response is lost, the call fails although it has taken effect.
The filer gets the same messages as in a run in which the request was lost, or refused, so it must give the same answer in both, or block the parent directory for the whole outage.
Success would be wrong after a refusal. Reserving the move and logging it would keep other offices from moving any ancestor, and from opening any file beneath it, for the whole outage, or undo an acknowledged move.
Moving the directory back at the reconnect is worse than the fault: other offices have used the new path meanwhile, and
files that they put beneath a private destination would become readable under the former parent. A primary that dies just before it answers is [the same case](failed-save-becomes-head.md).

**Test.** `directories/failed_directory_move_applies_later`, `TestDelayedDirectoryRequestHasNoEffectAfterItsCallHasFailed`, `TestSlowDirectoryMoveSucceedsWithALaterDeadline`,
`TestDirectoryMoveGetsItsOutcomeIfTheLinkReturnsBeforeItsDeadline`, `TestAttemptsOfADirectoryMoveDuringACutHaveOneDeadline`.
`directories/unanswered_rmdir_takes_effect` and `TestDirectoryRemovalTakesEffectOnlyIfItSucceeds` cover `rmdir`. `directories/unanswered_move_takes_effect` shows the rest, and is expected to fail.
