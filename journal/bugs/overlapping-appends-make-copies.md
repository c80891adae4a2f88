# Overlapping appends made conflict copies

**Found by.** A suspicion from an independent, model-run test of the core.

**How it showed.** Four programs in two offices appended to one new log with `O_CREAT` and `O_APPEND`. The log had every line, but each of 16 runs left visible copies of its earlier states.

**Cause.** Programs in one office share a working copy. An append that followed another's unsaved bytes began beyond the head's end, like a write from the buffer of a longer version.
The copy was visible if its program had found the name absent or had read an older version, and listed otherwise. A creation also counted as overwriting what a colleague saved before the creator's first close.

**Fix.** An `O_APPEND` write at the file's present end overwrites nothing, unless the file has become shorter than the head. Neither does a creation with `O_APPEND`, once another client has saved the new file.
An SMB client appends at an offset of its own, so its writes are judged as before.

The first version lacked the condition on the head's size. An independent, model-run test showed that an outdated `rm` and `>>` then made no visible copy if a second process wrote first.

**Test.** `overlapping_appends_make_visible_copy`, `appending_recreation_hides_edit`.
