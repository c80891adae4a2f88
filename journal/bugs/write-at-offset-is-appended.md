# A write with `RWF_NOAPPEND` was appended

**Found by.** An independent test of the mount.

**How it showed.** `pwritev2` on a descriptor with `O_APPEND` wrote at the end instead of at its offset.

**Cause.** The kernel's cached size can be outdated, so the mount moves each such write to the end. The request has the descriptor's flags, and not those of the call.

**Fix.** If the offset is not the end, the mount reads the flags of the thread's system call. Ordinary appends do not pay for that. The flags of `io_uring` and `io_submit` are not visible there, so those writes are still appended.

**Test.** `write_at_offset_is_appended`. `asynchronous_write_at_offset_is_appended`, which uses `io_submit`, is an expected failure.
