# An export succeeded without a moved directory

**Found by.** A suspicion from an independent, model-run test of the operator's tools.

**How it showed.** An office moved a directory to a parent that the export had already listed. The export lacked it, and exited with 0.

**Cause.** Each directory was listed once.

**Fix.** A second walk lists each older file or directory that has got a name which the export lacks. It doubles the listings, and also lists a name that was exported under its former path.

**Test.** `export_omits_moved_directory`.
