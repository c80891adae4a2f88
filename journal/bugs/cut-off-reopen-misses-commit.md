# A cut-off program kept getting write-opens on an outdated version (partly open)

**Found by.** An independent, model-run test of the core. The fault test found the second case.

**How it showed.** A process that opened, saved and closed a file several times a second was never refused after another office's commit. A user whose save had been refused
got the old version 12 s later.

**Cause.** In a cut-off office any write-open that followed a save counted as that save's last step. A refused save's leftover temporary file counted as a save in progress.

**Fix.** Without an owner file, that reopen continues the branch only if the editor replaces the file or uses a temporary one. A temporary file admits no
write-open once a rename or deletion by its client in that directory has been refused. Cost: beyond the term, an editor without an owner file that closes and reopens its
document after a save in place is refused. That save is kept, and later ones need a new name.

A first version admitted only Excel's order of steps. An independent, model-run test showed that it refused editors with other orders (`cut_off_editor_cannot_reopen_after_rename`).

A loop that opens the file, writes a temporary file, closes the file and renames makes exactly the calls of Excel with its document open. So does any loop with an owner file.
No rule can refuse it and let those editors keep saving, so it still gets the branch, labeled. Its saves are kept in a visible copy.

**Test.** `cut_off_reopen_misses_commit`, `TestWriteOpenUnderAnExpiredLeaseIsRefusedOutsideASave`; `cut_off_rename_loop_misses_commit` shows the open part.
`TestP5EditsUnderAnExpiredLeaseBecomeOneConflictCopy` required the outdated reopen of its close-only editor, and now requires the refusal.
