# Parallel calls of `mkdir` on a saturated filer give `ESTALE`

**Found by.** The seeding of [the peak of 400 offices](../full-size-peak-0.7.0.md#four-hundred-offices-at-ten-times-the-load).

**How it showed.** The importing office shared a machine of 2 cores with four other pairs, which was 99% busy. 48 threads created subdirectories of a directory that another office had created.
After 47 s one `mkdir` failed with `ESTALE`, in the one such run of `e02ab57f` and in that of `c23f99d5`. The filer logged nothing. With the importer alone on its machine, none of eight runs failed.

**Cause.** Not confirmed. A change of names [returns `ESTALE` once](../directory-lock.md), so that it can wait outside the kernel's lock, and the filer remembers that for `restartTimeout`, 30 s.
If the repeated call queues for the directory's lock for longer, the filer would take it for a first attempt, and the kernel would pass the second `ESTALE` on.

**Fix.** Open; none was tried. **Test.** None yet: 64 threads at a round trip of 1 s did not reproduce it on one machine.
