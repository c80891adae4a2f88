# A new SQLite process got the outdated branch of its database

**Found by.** The [audit](../audit.md#tracing-the-findings-of-a0ccebdc): 14 of 4,757 queries missed a transaction that another office had committed up to 27 s earlier.

**Cause.** A user who has one member of a diverged set open may open the others on its branch. In WAL mode the log is such a member, so each new process of that user could open
the database too, in a connected office. With overlapping connections the branch would never have ended.

**Fix.** A member that is open already admits only a client that has a member open. Any other gets the rule for a single document, and is refused until the branch is closed.

**Test.** `TestSecondProgramDoesNotJoinTheBranchOfADatabase`. The audit's rule `database-read` no longer has an exception for branches.
