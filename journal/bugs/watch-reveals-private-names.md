# A recursive watch received the names in a private directory

**Found by.** An independent, model-run test of [the fix for missing notifications](missing-change-notifications.md).

**How it showed.** An SMB user who watched `site` received `hr/dismissals/carol.docx`, although the mode of `hr` excluded her.

**Cause.** Samba passes each name to a recursive watch without a check, and that fix announced more changes.

**Fix.** A change by a local program, or in a directory that the office has not visited, is announced by name only if the modes and ACLs of the directories above it let everybody search and list them.

**Open.** Changes by SMB clients, and by other offices in visited directories, still reach such a watch, as in earlier releases.

**Failed attempt.** With Samba's `honor change notify privilege = yes`, both scripts below passed on 4.17. But Samba resolves the path for that check from its process's working directory, which is outside the share
after a request on `IPC$` or a tree disconnect. On 4.17 and 4.22, a watch of a public directory then got no notification of a colleague's new file: after a DFS referral request on the same connection, and after the disconnect of that tree.
Clients make both in ordinary use, so the setting was removed. The filer cannot filter the changes of SMB clients, which go from `smbd` to `notifyd`.

**Test.** `recursive_watch_reveals_private_names`, `watch_reveals_local_names_in_unlistable_directory`. `recursive_watch_grants_no_access` covers the rest, which [stock Samba shares](../smb-deletions-and-previous-versions.md).
