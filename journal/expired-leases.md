# An expired lease commits nothing

## Permission changes

**Problem.** The hub forced a restriction from an expired lease onto the present file, under its present name, whoever held the lease.
A cut-off `chmod 700` thus overrode a later `chmod 775` under a valid fence (`access/expired_chmod_overrides_lease`). It was the one change that bypassed fencing.

**Rule.** From mutation revision 4, a change of permissions is treated like a save. It is applied if nobody contests the name. Otherwise it is rejected, listed with
the cause `permissions`, and counted for an alert. Files that were saved beneath a rejected restriction become conflict copies that have it.

| Option for those files | Outcome |
|---|---|
| Move them into a copy of the directory | Needs new IDs for every subdirectory, in any shard, and renames of queued records. Not built. |
| The hub compares the directories of each save with the present ones | It cannot tell a rejected restriction from one that its user has lifted again. Not built. |
| Send them as recovery copies | Gives a false cause, and the other half of a rename is still applied. Not built. |
| **The filer marks them when it gets the rejection** | Chosen. They already wait for that outcome. It restricts each inode and sets `follows_rejected_restriction`, with which the hub takes the name for contested. |

Edit sessions that are open beneath the directory keep the restriction for their later saves. A widening of a directory above used to rely on "a restriction cannot fail",
so a failed restriction now forbids it like a failed deletion.

**Wrong guess.** I assumed that a `chmod` or ACL after a `mkdir` is always folded into that record. It is not while the filer is trying to send the `mkdir`, so the outcome of a merge depended on
timing (`TestPermissions/outage`). Such a change now names its `mkdir`, and merges if that has merged.

**A gap in the first version.** It marked only records with contents. After `chmod 700 d; chmod 666 d/pay` the hub rejected the first and applied the second, so everybody could read the file.
Widenings are now marked too. Two shortcuts for unsent directories also let a record overtake the restriction, because both rewrite earlier records: folding a `chmod` into the `mkdir`, and a move.
Neither is taken if it would expose contents (`access/widening_relies_on_rejected_restriction`). A change that both widens and restricts, such as a new owner, is still applied.

**Deleted.** The leader's search for the present names of a restricted file or directory, and the restriction of a rejected rename's source: about 85 lines. The filer and the listing add about 130.
The state machine keeps its forced merge for older revisions, which logs and old filers still have, and for a `mkdir` that merges, which has no fence.

**Cost.** A contested restriction must be repeated, and the original stays open until then. The names beneath a rejected restriction are visible. An old filer's restriction
is no longer forced onto a file or into another shard, and its files are not diverted. A save that begins after the rejection is an ordinary save in an open directory.

## Reopens

**Problem.** Three exceptions admitted a write-open after expiry, and both `requestAdmission` and `lockWhileCutOff` had their own copy of them.

**Rule.** `editsession.State.MayReopen` decides for both: only a member's edit continues, and only for the client that is in it.

**Failed attempt.** I tried to reduce the signs of "its save is in progress" to one, a replacement through a temporary file, without owner files and whether the link works. Three tests failed:
a save in place with an open owner file lost its reopen, and a connected program that saves by rename stayed on its branch instead of getting the latest commit.
So `followsSaveStep` keeps its signs. The decision is in one place, but the evidence is not smaller.

**A bug in that evidence.** The session's editor was the last client that had saved. A second process of the user that joined a lingering session was refused in the middle of a slow
LibreOffice save (seeds 980013135 and 980020572). The editor is now the last client that has saved or has opened the document alone.

## Replaced tests

| Former test | Replacement | Reason |
|---|---|---|
| `access/expired_restriction_leaves_file_open` | `contested_restriction_is_listed`: only the original is readable, the conflict is listed, both versions exist, a repetition works | Required the forced restriction |
| `access/restriction_of_moved_directory_is_lost` | `files_keep_rejected_restriction`: the same check of the secret, and also the mode, the listing and the author's access | The directory now stays open |
| `access/rejected_rename_leaves_open_source` | Its program sets the ACL of its new file | The hub no longer restricts a rename's source, which was readable before that rename |
| `TestSourceOfARejectedRenameGetsTheRestrictionOfItsFile` | That script | Likewise |
| `TestRestrictionUnderAnExpiredLeaseReachesTheOriginal` | `TestContestedChangeOfAFilesPermissionsIsOnlyListed`, which adds widenings | Required the forced restriction |
| `TestRestrictionUnderAnExpiredLeaseFollowsAMovedDirectory`, `TestRejectedRestrictionOfADirectoryGetsANewFence` | `TestFilesBeneathARejectedRestrictionBecomeCopiesThatHaveIt`, `TestUncontestedRestrictionUnderAnExpiredLeaseIsApplied` | Likewise |
| `TestOutageGivesNobodyAccess` | The cut-off office's change of an existing directory may be listed instead of applied, as that of a file already could | Likewise |
| `TestWideningDependsOnTheOutcomeOfEarlierRevocations` | A contested restriction beneath now forbids the widening; a new row has an uncontested one. The list of conflicts may also have that file. | The restriction can fail |
| `overwrites/cut_off_rename_loop_misses_commit` | `cut_off_rename_loop_stays_on_labeled_branch`: the label, the head and the visible copy | The loop makes the calls of an editor |
