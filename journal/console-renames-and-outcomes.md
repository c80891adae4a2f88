# The console's answers after renames and failovers

An operator's trial in a browser found four wrong answers.

| Answer | Cause | Change |
|---|---|---|
| "Nothing was changed" after a failover, with 104 files restored | The browser repeats a POST whose connection ends. The new filer has no session, and assumed that the request had never run. | No filer can know, so the page says that the action may be partly done. So does a command whose connection ends, and a restore that stops gives its count. |
| A renamed directory was "deleted" | The hub links the halves of a rename by the file's origin, which a directory lacks. | The reader asks where the directory's ID is linked now. Storing the link at the commit would leave existing history wrong. It costs one concurrent request for each deleted directory on a page, and shows the last name, not the next one. |
| A conflict's renamed original "does not exist" | The list dropped the new name to save a round trip. | The list and the resolution follow the renames of a lone file. Only such rows cost round trips. |
| "Saved after its office had lost the lock" | The hub knows only when a save arrived. | The sentence says that. Comparing the clocks of filer and hub would be a guess. |

A file set's members can be renamed separately, and a rename to a backup's name can be half of a save. Writing the copy there could mix a set or destroy the backup.
So those rows only show the new name, and say that keeping the copy recreates the former one. A rename to a companion, such as `plan.bak`, has no origin and still counts as a deletion.

## Changed tests

| Test | Change |
|---|---|
| `TestConsoleFollowsAFailover` | Expects the new warning instead of "Nothing was changed". It still checks that the file is unchanged. |
| `TestResolutionIsRefusedAfterAChange` | Expects the new sentence for `lease-lost`. |
