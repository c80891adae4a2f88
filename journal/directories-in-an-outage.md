# Renaming and removing a new directory in an outage

## Problem

A pilot made a directory, lost its link, and could neither rename nor remove it. Tried over SMB and on the mount, that worked for a directory made during the outage, also in the seconds
before the filer noticed it, because such a directory exists only in the log. It failed for one that had committed, however recently.

## Options

| Option | Result |
|---|---|
| Keep the directory lease longer | It [locks new names in other offices](bugs/outage-locks-new-directory.md), and still gives no rename. |
| Log the move of any directory | Not built. Other offices may edit beneath it and move its ancestors, so the hub would need rules for cycles, for open files and for permissions along two paths. |
| **Log the removal of an empty one, and rename by making another** | Chosen. The hub already refuses a logged removal if the directory has files, so the worst outcome is that it stays. |

The office needs a valid lease on the directory's name, which its maker has. A directory with files must be emptied first, or its rename waits for the link.

## The name is used again

Explorer makes each directory as `New folder` and then renames it. A first design refused that name until the removal had committed, so one rename would have blocked every later creation. Withdrawing
the removal was rejected too: the new directory's permissions would then apply to files that another office had put in the old one. The new directory gets the next generation's ID instead.
If the hub refuses the removal, it takes the old ID before its commit, and the two merge like any two directories of one name.

## Wrong guesses

- The status file appears before the filer stops waiting for the hub. The first deletion over SMB fell in between and was refused, so the decision is repeated after that wait.
- A removal that must restrict the earlier versions of a moved file still waits for the link. `TestTemporaryDirectoryOfASaveLimitsNoEarlierVersion` found that.

## Tests

`outage_refuses_change_of_new_directory` as a script and as a scenario of `edge/vfs`, and its scenarios `outage_removes_directory_that_another_office_fills` and `failed_rename_of_new_directory_takes_effect`.
