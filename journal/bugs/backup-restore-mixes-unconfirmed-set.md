# A backup's restore mixed a set that was saved just before the hub stopped

**Found by.** The control run of a new regression script.

**How it showed.** A shapefile's last commit was under 5 s old when the hub stopped, and another save followed. After the restore the head had the newer `.shp` and the backup's `.dbf`.

**Cause.** The office resent that commit, whose base the backup lacked, so it became a copy. The other members were restored from the catalog, and became heads.

**Fix.** All members are restored from the catalog, in one group. An unconfirmed commit supplies only the heads that the catalog lacks. Treating renames between sets alike left a file with two names, so they are still resent.

**Test.** `backup_restore_mixes_unconfirmed_sets`.
