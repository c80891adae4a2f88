# A guess about a backup only admits the call

## Problem

In an outage an editor [may change its backup without a lease](bugs/unlisted-backup-name-blocks-save.md). The filer guesses from the stem which names are backups, and gave such a name
the role of a companion. That role also switched off protection:

- A file that was renamed there got `Inode.backup`, which says that it has been judged under its document's name. Another client's save then replaced it without a copy, and superseded it in the log.
- Anybody could open the name for writing, and a new file was published before its first save.

So a wrong guess lost a save. Four seeds showed it (4000010628, 4000011272, 1000011467 and 4000010513). df33d955 made the guess stricter, which only made it wrong less often.

The opposite case failed too. A backup that a program wrote under a new name, such as `plan.skb`, was a member of the stem's file set, and its collision rejected the leased save of `plan.dwg`.

## Options

| Option | Result |
|---|---|
| A stricter guess | No name tells `plan final.dwg` from `Backup of plan.wbk`. |
| Keep the role, and remove its exemptions one by one | About 40 conditions test the role, and each new one would have to be safe for documents. |
| A new role, stored with each record, that only keeps the name out of its set | It would also take a new `plan.tfw` out of the set of `plan.tif`, and apply it beside another office's `plan.tif` after a lost lease. |
| Record nothing, and decide at the commit | Chosen. |

The first version of the rule (967e0063) had also used the name as an ordinary one, and was given up because a refused lease rejected the save. It lacked the second half.

## Rule

The guess lets the call proceed, and leaves no trace. The name has an ordinary edit session without a fence, like a new name in an outage, so its saves are judged as in a connected office.

The commit uses only facts. If a name was changed without a lease, another office has it or has changed it, and its rejection would take a leased document with it, the name is sent as a companion.
Its last file becomes a visible copy, or a listed one if it is the previous version of a saved document under a suffix such as `~`.
A stem's set is not checked for such a collision, because connected offices can change the two names independently too. Sets with one lease, and sets that were edited across a lost lease, stay whole.

## Evidence

| Build | Result |
|---|---|
| The guess from before df33d955, with the companion role | The four seeds fail |
| The same guess with this rule | They pass |
| A guess that admits every rename, deletion and truncating open; 5,200 seeds | No `P1`, `P5` or `torn`. 5 copies are listed instead of visible. 76 copies lack a cause that the checks know, and 8 histories have a version without a fence, both because documents changed without a lease |

## Cost

- If a program creates `plan.tfw` beside its leased `plan.tif` in an outage, and another office creates one too, the image is applied beside the other office's file.
- After a lost lease, a backup with the document's stem and an unknown suffix is part of the set's copy.

**Test.** `TestDocumentThatPassesAsBackupKeepsEverySave`, `TestCollisionOfNewFileLeavesLeasedSaveOfItsStem` and `contested_written_backup_rejects_save`.
