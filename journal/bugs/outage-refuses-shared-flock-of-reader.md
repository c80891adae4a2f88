# An outage refuses the shared flock of a reader (open)

**Found by.** An independent, model-run test of [the fix for shared locks on documents](shared-flock-on-document-is-unconfirmed.md).

**How it showed.** `LOCK_SH` on a cached, closed file failed with `EAGAIN` in a cut-off office, and in a connected one if the cut-off office had the lease. 2f11672 granted it.

**Cause, from reading.** Across a cut, only the office with the lease grants a `flock`.

**Fix.** Open. It is the cost of that fix: a granted lock would not exclude the lease holder's exclusive one.

No fix keeps both. The reader's office sees the same events in this script as in `shared_flock_admits_writer_in_outage`, so it must answer both alike. If it grants the lock, the office with the lease must refuse
every exclusive `flock` while any office is unreachable, since it cannot learn whether that one has a reader. HDF5 locks before it writes too, so one office's outage would then stop such saves in all offices.

**Test.** `outage_refuses_shared_flock_of_reader` is an expected failure.
