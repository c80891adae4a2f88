# A deleted conflict copy was readable through a descriptor

**Found by.** An independent, model-run test of [the check at each open](copies-stay-readable-after-move.md). No release had that check.

**How it showed.** An excluded user opened the copy with `O_PATH`, deleted it, and read it through `/proc/self/fd`.

**Cause.** The name had no head, so the filer made no check.

**Fix.** A deleted file with a conflict name gets the directory limits of an earlier version. That does not cover the members of a `*.gdb` copy, which keep their names.

**Test.** `deleted_copy_reopens_without_limits`. `deleted_member_of_copy_is_readable` is expected to fail.
