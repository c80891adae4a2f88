# `import --delete` removed the files of an unmounted file system beneath the source

**Found by.** A suspicion from an independent, model-run test of the operator's tools.

**How it showed.** The command emptied that directory of the share, and exited with 0.

**Cause.** Only the source itself was checked for being empty.

**Fix.** An import marks the directories that are mount points. A later pass reports such a directory, and leaves it alone, while it is empty and no mount
point. The imports of 2f11672 have no marks.

**Test.** `import_delete_empties_unmounted_directory`.
