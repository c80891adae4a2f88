# NTFS permissions, and copies that follow their original

## Problem

Twelve regression scripts failed. The filer passed permissions from a document to the file that replaced it, and from a document to its journals, by name and timing.
Each fix added a case, and the cases made three bugs that stock Samba lacks: two saves dropped a colleague from an ACL, and an unrelated file gained a reader.
The audit found a fourth, a rename that changed a mode. Separately, a conflict copy was readable if its original had been deleted, if it was a deleted member of a `*.gdb`, or if the hub did not answer.

## Decision

1. A new file inherits from its directory, a rename keeps its permissions, and nothing else changes them. Backups, swap files and journals are ordinary files.
2. A reader of a visible copy other than its author needs the present permissions of the original, found by its file ID, and of each later file under its name.
   A deleted file keeps its last permissions and directory. Without the hub's answer the open fails.

This deletes about 320 lines net: the transfer in `vfs/permissions.go` and `core/access`, `namespace/swapfile.go`, and the cache of the hub's answers.
The hub still stores `removed_permissions`, which filers of format 5 read.

## Options

| Option | Result |
|---|---|
| Store the original's ID with each copy and version, and index files by ID | Not built. `Inode.file_id` and the records of moves already find the file, also in existing data, so it would add only a migration. |
| Delete the hub's link from a renamed previous version to its document | Built and rejected. After `chmod 600` of a document, `browse --deleted` offered its earlier contents under the temporary names of Excel, Word and Vim (`backup_name_exposes_restricted_document`). A single server does not keep such files. |
| Delete the exemption of a save's private temporary directory | Built and rejected. It saves 20 lines, and hid the history from rightful readers in two passing scripts. |
| Limit a copy by every file that has left its original's name | Built and rejected. A later Emacs backup in a private directory closed the copy for good (`slow_save_restricts_copies`). Only the file with the original's ID counts. |
| Refuse every name that looks like a copy in an outage | Not built. `--keep both` leaves that name. `Entry.is_edited_copy` marks a copy whose edit has removed its conflict ID. |

## Costs

- A program that replaces a document without copying its ACL or mode leaves the directory's, which may admit more users. `sed -i` and Vim on the mount cannot copy a Windows ACL. The former release protected most such saves.
- A journal or a swap file beside a restricted document is readable by the directory's users, and so are its earlier versions.
- In an outage only authors open copies. A copy that only filers of format 5 have edited lacks `is_edited_copy`, and then needs only its own permissions.

## Tests

`existing_backup_ignores_restriction` and `slow_save_over_unrelated_name_drops_acl` were rerun against stock Samba 4.17 on a local disk, and fail there too.
The three new scripts fail with c2f7336e. The replaced scripts required that Bob is refused, and their replacements require the exact permissions, which admit him if the program sets none.

| Former test | Now | Reason |
|---|---|---|
| `smb_replacement_loses_acl`, `delayed_smb_recreation_loses_acl`, `delayed_smb_save_lifts_mode`, `leftover_temporary_file_lifts_mode`, `removed_document_restricts_successor`, `copied_backup_lifts_later_restriction`, `slow_save_over_existing_backup_drops_acl`, `slow_save_over_unrelated_name_drops_acl`, `slow_save_with_backup_directory_drops_acl` | `replacement_has_its_own_permissions`: 9 saves, with and without copied permissions, with no pause, 20 s or a failover. It has no save that spans two offices. | They required a transfer |
| `auxiliary_file_follows_document_acl`, `copied_backup_and_journal_lack_acl`, `copied_journal_admits_rightful_users`, `copy_of_backup_ignores_document_acl`, `created_file_lifts_limit_of_backup_copy`, `existing_backup_ignores_restriction`, `smb_swap_file_exposes_document`, `restore_exposes_backup_without_extension`, `restore_exposes_swap_file_of_renamed_directory` | `auxiliary_file_has_its_own_permissions`: 7 names, their snapshots, copies and restores | They required the document's ACL |
| `copies_stay_readable_after_move`, `opened_directory_exposes_copies_of_moved_file` | The copy must be refused, and the backup readable | A backup is an ordinary file |
| `private_directory_save_hides_history` | The owner reads the earlier version, and Bob only the new one | A deleted file keeps its directory |
| `copy_follows_original_directories` | In an outage only the author reads, also an edited copy | No answer, no access |
| `unrelated_file_gains_no_reader` | Alice reads with the group that the inherited ACL names | She got an entry from the replaced document |
| `swap_file_history_exposes_document`, `testSaveByRenameKeepsRestrictions` | The directory has the restrictive ACL | Inheritance protects the new file |
| `random_smb_changes_expose_contents`, `TestOutageGivesNobodyAccess` | Their saves copy the permissions. The assertions are unchanged. | They relied on the transfer |
| `TestPermissionsFollowTheNameThroughASaveByRename`, `TestSaveByRename` | `TestSaveByRenameLeavesEachFileItsOwnPermissions`, `TestRenameOverAFileKeepsTheModeOfTheRenamedFile` | They tested the transfer |
| `TestRestrictionOfADocumentLimitsItsDeletedSwapFiles` | `TestDeletedSwapFileKeepsItsOwnLastPermissions` | A swap file is an ordinary file |
| `TestApplications*` in `test/smb` | The directory has the ACL, and each document and copy must have exactly that | The replays copy no ACL |
| `testNewFileKeepsTheDocumentsACL` | The renamed file stays private, and the new one inherits | It tested the transfer |
| `TestRandomOperations` | No `chmod` after the rename of a temporary file, which is stricter | The mount now equals the model |

`copy_follows_original_file` is new. The control of the auxiliary script showed that its first restore check was vacuous, because only an owner can restore a file with an ACL. It now uses modes.

## Review

An independent, model-run review changed a copy's original in 10 ways, as a file and as a `*.gdb`, and read the copy on the mount and by commands. It repeated 7 sequences with ACLs over SMB, with streams and Previous Versions.
Both ran again after a failover, and the first in an outage. `copy_follows_replaced_and_deleted_original` has the two fixes.

| Finding | Outcome |
|---|---|
| A user deleted a member of a copy and downloaded its version, although the original `*.gdb` had been private when it was deleted | Fixed. A trace without a later version names no directory, so the version's limits now include its original's. |
| After a `*.gdb` was replaced by a new directory, a restriction of that directory did not limit the copy | Fixed. The directories that have had the original's path count, as they do for versions. |
| After a save by rename, `mv pay.txt private; echo public > pay.txt` leaves the copy readable | Fixed: [later files stand for a deleted original](#a-deleted-original). |
| LibreOffice 7.4 on the mount replaces a restricted document by a file with the directory's ACL, which the excluded user then read | The rule's cost, and now named in the manual. An Office-style save that sets the ACL on its temporary file keeps it. |

## A deleted original

A save by rename deletes a copy's original. The copy then ignored where the document went, if a new file took its name in the same commit (`copy_stays_readable_after_saved_document_moves`).

| Option | Result |
|---|---|
| Exempt only the moves that are marked as backups | Failed the Emacs case of `slow_save_restricts_copies`, whose backup has no known name. It also lets a name pattern decide a permission. |
| Count every file that has left the name | The simplest rule, and fails the same case. |
| Count them once the original no longer exists | Chosen. Both scripts pass unchanged. |

The two scripts had seemed to differ only in a name. They also differ in their first save: `sed -i.bak` keeps the original as a readable backup, and `mv save.tmp pay.txt` deletes it.
While the original exists, it decides. Afterwards the files that have had its name do, except for the backups that a save has deleted.

The cost is on the safe side: after a save by rename, an Emacs backup in a private directory closes the copy, as that of the original itself already did.
If the original survives as a backup, a move of its successor still does not limit the copy, whose readers can read that backup anyway. `TestLaterFilesStandForTheDeletedOriginalOfACopy` has both cases.
