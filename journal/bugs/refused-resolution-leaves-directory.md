# A refused resolution leaves empty directories in the original

**Found by.** An independent, model-run review, when it restored the open member of `refused_resolution_keeps_replaced_entries`. It also shows at e294ace9.

**How it showed.** `conflicts resolve --keep copy` of a `*.gdb` said "nothing was done", because a member was open. The original then had an empty subdirectory that only the copy had had. No contents are lost.
After such a refusal, the successful resolution also left the empty conflict copy of a directory that had replaced a file.

**Cause.** `addSet` makes the copy's directories in the original before it checks the members, and nothing removed them after a refusal.

**Fix.** A refused resolution removes the directories that it has made, if they are empty. Other offices can see them meanwhile.
They stay if the outcome is unknown, if the filer dies or loses the hub, or if the conflict is gone, since a concurrent resolution may use them.

**Test.** `refused_resolution_leaves_directory`, `resolution_succeeds_after_refusal`.
