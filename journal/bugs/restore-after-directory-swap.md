# `restore --at` took a file from the wrong directory after two had swapped names

**Found by.** A suspicion from an independent, model-run test of the operator's tools.

**How it showed.** `restore current/plan.txt --at T` reported the file as unchanged, although `restore current --at T` and the snapshot had other contents.

**Cause.** The file was looked up in the present parent first.

**Fix.** The path is resolved as of that time first, at one round trip for each level. The present parent is the fallback.

**Test.** `restore_after_directory_swap`.
