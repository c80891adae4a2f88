# An import removed the directory of a share

**Found by.** An independent test of imports.

**How it showed.** The source renamed the directory, and `import --delete` removed it without a problem.

**Cause.** Only offices kept the directories of shares in place.

**Fix.** The import reads the shares before its first removal of a directory, keeps each one on their paths with its contents, and reports it. The new name is still imported, outside the share.

**Test.** `import_removes_directory_of_share`.
