# The search for a set's other members crashed a filer

**Found by.** The audit, in one of 14 runs on a saturated machine. The bug was in no release.

**How it showed.** A primary ended with "concurrent map read and map write" just after its start.

**Cause.** `findOtherMembers` reads the catalog without the mutex. Since b5bc4b85 its filter asks whether an owner file has a journal, which reads the edit sessions and the log.
The simulations run on one thread, and the nodes of the other tests have no race detector, so neither could see it.

**Fix.** The filter runs under the mutex. It has at most 16 entries, and usually none. An audit of two minutes with the race detector in every node then reported no race.

**Test.** `TestMemberProbeLooksForJournalsUnderTheMutex`.
