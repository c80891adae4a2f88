# A refused save becomes the head after its filer starts with an older disk image (open)

**Found by.** The simulation, in seed 930022514 at ca78e8e.

**How it showed.** A filer refused a save, and later started with an image of its disk from during that call. The whole save became the head. The version that it replaced stays in the history.

**Cause.** The primary stores a flush record while it waits for the second party, and withdraws it if that fails. The image has the record without the withdrawal. It is the same
disk as that of a primary that has acknowledged the save and then crashed, whose save must become the head.

**Fix.** None. The manual forbids restoring a filer from a block-level snapshot.

**Failed attempt.** The primary stored a mark with the record, and deleted it durably before it answered. A machine that found its own mark made the record a recovery copy. The script passed, and so did
the tests of `edge/vfs` and 300 seeds. But a name has one flush record, which the next flush replaces. On real processes, a program appended, flushed with success, and appended again; both filers were killed during
that second flush. The acknowledged append was then only in a conflict copy, and without the change it is in the file. The attempt also added a second round trip and fsync to every save, and covered neither renames nor salvage.
A complete fix would keep the last acknowledged record beside the pending one, in all three paths.

**Test.** `disk_image_revives_refused_save` is expected to fail.
