# Limits with a defined outcome

**Problem.** Eleven expected failures demanded what no distributed file system can give, or needed knowledge of a program's memory. They asserted nothing about what does happen.

**Rule.** Each has an outcome in [the guarantees](../docs/rules.md#limits), and a script that asserts it and that no bytes are lost.

**Product change.** `EHOSTUNREACH` meant both "not sent" and "not answered" for a directory's move or removal. The latter is now `ETIMEDOUT`. So is a change of names that could
be neither replicated nor withdrawn, which returned `EROFS` and took effect, and a failed rename that could not restore its empty destination. Nothing was deleted.

**Changed later.** A refusal that answered a repeated attempt was returned as such, although [a delayed earlier attempt could still be applied](bugs/delayed-attempt-follows-refusal.md).

| Former script | Replacement | It asserts |
|---|---|---|
| `unanswered_move_takes_effect` | `unanswered_move_times_out` | `ETIMEDOUT`; one name in both offices; a later move is refused without effect |
| `failed_save_becomes_head` | `unanswered_save_is_whole_or_absent` | A lost connection; a whole head; the previous version can be restored |
| `disk_image_revives_refused_save` | `revived_save_is_whole` | A whole head; the previous version can be restored |
| none | `unanswered_unlink_keeps_history` | A lost connection; both offices agree; the last save can be restored |
| `exclusive_creation_in_outage` | `exclusive_creation_in_outage_keeps_both` | Both files are visible; the directories merge |
| `paused_save_commits_in_parts` | `paused_save_commits_a_prefix` | The prefix, and later the whole |
| `outage_refuses_shared_flock_of_reader` | `shared_flock_is_refused_until_term_ends` | `EAGAIN`; plain reads work; the lock is granted after the margin or the outage |
| `absent_office_stalls_rebuilt_hub` | `rebuilt_hub_waits_one_term_for_absent_office` | No write-open within the term, and one after the margin; reads work |
| `outage_locks_new_directory` | `new_directory_is_locked_for_one_term` | `EACCES`, then success; all 26 files |
| `standby_absence_shortens_term` | `standby_absence_only_refuses_early` | At worst `EACCES`; reads work; writable after the outage |
| `binary_reload_hides_edit` | `binary_reload_keeps_edit` | A readable conflict copy has the colleague's version |
| `git_checkout_in_turn_makes_visible_copy` | `git_checkout_in_turn_loses_no_version` | The tracked file, the repository, and a copy of the replaced version |

Three of them now set a short lease term, in order to wait for its end. With `--control` each still requires the behavior without the trigger.
Four assertions in `directory_test.go` and `stalledwait_test.go` expect `ErrOutcomeUnknown` instead of `ErrUnavailable`.
