# A refused move of a directory took effect through a delayed attempt

**Found by.** [A review of the errors](../defined-limits.md).

**How it showed.** The first attempt of a move got no answer, and the hub refused the second because a file was open. The first then arrived, after that file was closed. The call was refused, although the hub had accepted that attempt.

**Cause.** The filer waited until every attempt had expired, and then returned the refusal from before that wait.

**Fix.** After the wait it asks once more under the same operation ID. If its time has run out, it returns `ETIMEDOUT`.

**Cost.** One round trip for a refusal that follows an unanswered attempt.

**Test.** `TestMoveThatADelayedAttemptHasAppliedIsNotRefused`.
