# A recursive watch received the names in a private directory

**Found by.** An independent, model-run test of [the fix for missing notifications](missing-change-notifications.md).

**How it showed.** An SMB user who watched `site` received `hr/dismissals/carol.docx`, although the mode of `hr` excluded her.

**Cause.** Samba passes each name to a recursive watch without a check, and that fix announced more changes.

**Fix.** A change by a local program, or in a directory that the office has not visited, is announced only if everybody may search the directories above it.

**Open.** Changes by SMB clients, and by other offices in visited directories, still reach such a watch, as in earlier releases.

**Test.** `recursive_watch_reveals_private_names`. The open cases: `recursive_watch_reveals_colleagues_names`, an expected failure.
