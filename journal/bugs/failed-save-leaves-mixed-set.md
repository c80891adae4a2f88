# A failed save leaves its first members as the heads

**Found by.** An independent check of recorded histories.

**How it showed.** A failover interrupted the save of a shapefile. The closed members committed, and another office edited that mixture.

**Cause.** The filer discards the writes to the interrupted member, but nothing tells the rest of its set.

**Fix, in part.** The failure is recorded for the document, and the uncommitted members wait for their user's next save: for 2 minutes, or up to an hour while that user has a member open. Other offices read the previous set meanwhile.
This extends the 10 quiet seconds, so whatever ends those ends it too, and the repetition gets a new deadline. Afterwards the members commit. In bbafa3db they went to a copy instead, which [discarded other changes](failed-save-diverts-later-changes.md).

An independent test found that `restore` of such a set polled for its commit, and failed after a minute. It now ends the wait as `revert` does (`restore_fails_after_failed_member`).

**Why the rest stays open.** When the wait ends, the filer must commit the members or withhold them, and each answer is wrong for a history with the same calls.

| Calls | Needs a commit | Needs the previous set |
|---|---|---|
| `.shp` and `.dbf` are saved, and 3 s later a write to `.prj` fails | They were a whole save: `failed_write_undoes_whole_save` | The save had three members and a pause |
| `.shp` is saved, and `.dbf` fails at once | The user later repeats only the failed file, as a copy dialog offers | The user never repeats it |

A wait without an end would lock the set for all other offices.

**Cost.** A whole save that a failed write follows within 10 s reaches other offices' readers up to 2 minutes later, or an hour while its user has a member open.

**Test.** `failed_save_leaves_mixed_set`, and the scenarios `failed_save_of_set` and `failover_in_save_of_set`. `unrepeated_save_leaves_mixed_set` is an expected failure.
