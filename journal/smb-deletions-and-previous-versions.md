# SMB deletions, restored streams and symlinks in Previous Versions

The filer sees Samba's system calls, and not its clients' requests. That caused three wrong answers. Two more reports are Samba's own behavior.

## An ACL decides a deletion

**Problem.** Samba accepts a deletion by the ACL and carries it out at the close, whose error clients ignore. If the directory's mode denied it, the name stayed without an error.
The mount failed the open of a file to prevent that. [The same for directories](bugs/smb-rmdir-ignores-directory-mode.md) refused ordinary listings.

**Decision.** Samba repeats such a deletion as root, which the mount used to refuse. It now checks the ACL for the thread's user, and deletes as that user.
Without an ACL on the name or its directory, the mode still decides.

**Wrong guess.** The first test expected the directory's right to delete any name to apply in a sticky directory. Samba refuses that deletion itself, with an error that the program sees.

**Cost.** `chmod 555` of a directory no longer keeps SMB users from deleting a subdirectory whose ACL allows it. The sticky bit does not either.

## Another handle closes last

**Problem.** The deletion then had no effect and no error (`smb_deletion_with_open_reader_has_no_effect`). `acl_common_remove_object` in Samba 4.17 and 4.22 repeats it as root only
if the closing handle has asked for it. The kernel refuses the first attempt by the mode, so the mount gets no `UNLINK`. It gets one request: the `GETATTR` with which the kernel refreshes that mode before it refuses.

| Option | Result |
|---|---|
| Refuse the deletion at the open | Kept for files with an ACL. It [fails for directories](bugs/smb-rmdir-ignores-directory-mode.md). |
| Answer that `GETATTR` with a mode that admits the user, and repeat the kernel's check in the mount | Built ("Widen a directory's mode for Samba's deletion at another handle's close", removed by the next commit). The kernel discards a reply if another has refreshed the node meanwhile. Beside a busy local program, 0 of 80 deletions were lost in ordinary directories, and 14 of 40 in a sticky one. |
| Delete the name once Samba's record of the pending deletion has gone | Not built. A cancelled deletion looks the same. |
| **Delete the name in that `GETATTR`** | Chosen. The thread's `unlinkat` gives the name, and the ACL must allow the deletion as for Samba's repetition. |

The mount leaves the deletion to Samba if the closing handle can be the one that has asked for it, because that close would otherwise fail. Samba's table shows the handle's user and rights.
Samba 4.17 drops a directory's record before it deletes it, which failed my first version in all six cases; there the connection that has listed the directory for its deletion counts.

**Cost.** The other handle's close takes 0.2 s and still reports an error. On an exported mount the kernel does not cache the attributes of a sticky directory.

**Limit.** The name stays if the last handle is another one of the same user with the right to delete, or with 4.17 a directory handle that the deleting connection has opened later. The mount sees nothing that tells those from the requesting handle.
With 4.17, the requesting close of a directory also reports `OBJECT_NAME_NOT_FOUND` after the deletion, if its connection had another handle at the request.

One stock Samba with `acl_xattr` on ext4 does the same, and more often. `second_handle_deletion_matches_plain_samba` makes eight such deletions on both servers, with two handles of one connection:

| Deletions without effect | Stock Samba | leasefs |
|---|---|---|
| 4.17 | 8 | 2 |
| 4.22 | 8 | 4 |

In those cases every status is equal too. So this is a limit of Samba, and these exact mechanisms were not built:

| Option | Why not |
|---|---|
| Mount without `default_permissions` | The kernel then checks no search permission, so no name beneath a private directory may be cached. A change that waits for another office also needs the `GETATTR` of that check, which holds no lock. |
| Let smbd keep `CAP_DAC_OVERRIDE` as a user | The same for names, and every client's request would run with all capabilities. It saves no request: the kernel refreshes the mode before it looks at capabilities. |
| Intercept `unlinkat` with a seccomp listener | A further round trip for every deletion, and smbd could not start in a container that has a listener of its own. |
| Give Samba ACLs from which the mode has removed the right to delete | Clients read the same ACL, and would copy the restriction to other files. |

## A change of an ACL meets a hand-off

**Problem.** It failed with `NOT_SUPPORTED`, and so did a change of DOS attributes. I expected Samba's translation of the error. But Samba maps the mount's `EAGAIN` to `NETWORK_BUSY`;
it is `setxattr` that returns `EOPNOTSUPP` for it. A longer wait alone does not help either: the other office's save outdates Samba's descriptor, which gives the same error.

**Decision.** Such a change waits like a rename, for up to 15 s on an idle connection. It then applies to the file's newer version if that has the same permissions and the same value of that attribute,
so that Samba's checks still hold. Otherwise it fails as "in use". Named streams are contents, and never move to another version. In `smb_acl_change_fails_during_upload` both changes failed after 2.0 s, and now succeed after 3.9 s.

**Cost.** The kernel holds the file's lock during that wait, so a rename or deletion of that file by another client waits with its directory's lock.

## `restore` skips the removal of streams

**Problem.** [Samba removes the streams first](bugs/restored-deleted-file-lacks-streams.md), so the last version of a deleted file has none.

**Decision.** If the selected version precedes a deletion and has no stream, `restore` goes back over the versions that only removed streams.

**Failed attempts.** Requiring the deletion's client never matched, because a change of attributes records none. Requiring its user was unreliable:
such a change is recorded under the user of the file's edit session, who was a colleague in the test. That attribution in `history` is still open.

**Cost.** A stream that a user removed on purpose, with no other change before the deletion, comes back too. `restore --version` of a file without streams makes one more request to the hub.

## Previous Versions refuses a changed symlink

**Problem.** [Samba resolves a path's directories in the present tree](bugs/previous-versions-follows-present-symlink.md). With 4.17, the request for the earlier `current/plan.dwg` equals that for `rev2/plan.dwg`.

**Decision.** The mount already records the symlinks that a thread has read in the last 5 s, for write-opens. It refuses Samba's lookup of a snapshot if one of them had another target at that time.
Serving the earlier target instead would give wrong contents for `rev2/plan.dwg` in those 5 s. `ENOENT` would make Samba try the parent's snapshot, and claim that the file did not exist.

**Cost.** For 5 s after it has passed through such a symlink, a connection is also refused other files of those times.

## Replaced tests

All pass with Samba 4.17 and 4.22. The first three fail with c2f7336e.

| Script | Change | Reason |
|---|---|---|
| `smb_deletion_with_acl_ignores_directory_mode` | Replaced by `acl_decides_smb_deletion` | It still passed, but its premise that the mode denies the deletion is gone. The new one requires the exact outcome in 24 cases, and the deleting user. |
| `previous_versions_follows_present_symlink` | Accepts `ACCESS_DENIED` | The rule allows a refusal. It now also requires the right contents through an unchanged symlink and through both targets. |
| `restore_skips_only_streams_removed_by_deletion` | New | Several streams, and streams that were removed before a save. |
| `recursive_watch_reveals_colleagues_names` | Replaced by `recursive_watch_grants_no_access` | It fails in the same way on one stock Samba 4.17. The watcher must be notified, and can neither list nor read. |
| `refused_stream_replacement_reports_success` | Replaced by `refused_stream_replacement_keeps_streams` | It fails in the same way on one stock Samba 4.22. Both streams must be unchanged in both offices. |
