# An export succeeded without a directory that had replaced an exported one

**Found by.** An independent, model-run test of the operator's tools.

**How it showed.** An office moved a directory that the export had not reached to a name that it had already written. The export lacked the contents, and exited with 0. A file that was moved over an exported one did the same.

**Cause.** The second walk only checked that the path existed in the destination.

**Fix.** The export remembers a hash of each name's identity: birth time, document ID and former names. A save leaves these unchanged, and a move onto the name does not. The file ID would have failed the export for each save by rename. Cost: 8 bytes of memory for each name, and each directory's path.

**Test.** `operator_tools/export_omits_replacing_directory`.
