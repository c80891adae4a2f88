# An outdated save under a backup's name made only a listed copy

**Found by.** The developer of [the fix for renamed files](colleagues-rename-hides-edit.md), as what that fix left.

**How it showed.** Alice loaded `plan.dwg`, and Bob edited it. One of them renamed it to `plan.dwg.v2` or `plan.bak`, and Alice saved under that name. Bob's edit was in no file of the directory.

**Cause.** What a user knew followed no rename to such a name, because the next rotation would then make a visible copy.

**Fix.** The file counts as a backup only while its former name has a file, as it does at each rotation. Otherwise it is still the document. Temporary names stay exempt.

**Cost.** An outdated user who overwrites the backup of a deleted document makes a visible copy.

**Test.** `stale_save_under_backup_name`, and for the other direction `TestRotationsAndDeliveriesInTurnMakeNoVisibleCopy`.
