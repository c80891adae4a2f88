# An office's lease on a journal made a copy of the holder's database

**Found by.** The [audit](../audit.md#tracing-the-findings-of-a0ccebdc): 12 transactions under a valid lease, in an office without any fault, were only in a conflict copy.

**Cause.** A journal is created without its lease, which its commit then requests. An office that came back from an outage did so for its rejected log, although another office had
the database by then. It kept that lease while its branch was open, or into its next outage. The holder's commit was then refused the lease, and its whole set became a copy.

**Fix.** An office holds a journal's lease only together with its database's. A commit requests the database first, and nothing if the set has diverged. An office that learns
of the database's revocation gives up the journals.

**Not chosen.** The hub could accept a journal under its database's fence, which would also close the remaining case of an office that is cut off again before its release arrives.
That fence can be lower than the journal's last one, and a restore relies on fences that rise for each name.

**Test.** `journallease_test.go`. In `TestJournalThatGetsNoLeaseIsKeptWithItsDatabase`, two cut-off offices create one log. The office with the database's lease now keeps the name, and the other gets the copy.
