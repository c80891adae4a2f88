# The check for a moved directory contested the wrong changes

**Found by.** An independent test of [that check](../moved-directories.md).

| How it showed, and test | Cause | Fix |
|---|---|---|
| A move from before the outage discarded deletions and made copies of sets: `earlier_move_contests_working_directory` | A working directory keeps its former path until the next lookup. | A record has no path if the catalog contradicts it and no lease session has been reopened since the edit began. |
| An office's own moves of two nested directories made a copy: `own_moves_turn_backlog_into_copy` | Only one own move was undone. | The own moves of all ancestors are applied to the recorded path. |
| Stale deletions emptied a renamed geodatabase: `own_earlier_move_excuses_stale_deletion` | Any own move from a path excused every later one. | The filer also stores the destination, and the directory must still have that name. |
| Renames acted as copies: `moved_directory_undoes_renames` | A new subdirectory did not count as moved, and a chain of renames was not followed. | The hub is asked for that subdirectory's path, and origins are followed within the group. |
| Vim's save became a copy: `moved_directory_turns_vim_save_into_copy` | The temporary backup made the file a set. | A name that the group creates and deletes does not count. |

**Cost.** One more record for each moved directory, kept for 7 days, and one round trip for each new subdirectory that receives a file in a moved directory.

**What remains, from reading the code.** A second move during the outage does not contest the changes made through a working directory with a stale path.
An own move of a directory during the upload still excuses another office's move above it.
