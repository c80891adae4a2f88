# The saves in a directory that was made and removed in one outage reached no history

**Found by.** An independent review of the design.

**How it showed.** Alice made a directory in an outage and saved a drawing in it. Bob overwrote the drawing and removed the directory. Her fsynced save was in no file, copy or version.

**Cause.** The removal dropped every record in the directory from the log. The filer imitated the hub's rules for conflict copies, but had no history to put the other versions in.

**Fix.** [The removal is logged](../removal-of-unsent-directories.md), and the hub sees every save. A directory that has only the remover's own saves is dropped.

**Cost.** Files that were deleted in a directory whose removal is logged are uploaded, as in any other. A directory that was made before that removal cannot take its name until the link returns.

**Test.** `outage_directory_removal_destroys_saves`, `TestSavesInARemovedDirectoryOfAnOutageReachTheHistory`, and the scenario `removed_directory_of_outage_meets_another`.
