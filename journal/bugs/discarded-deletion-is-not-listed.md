# A discarded deletion is not listed (open)

**Found by.** An independent test of clients and connectors.

**How it shows.** A cut-off office deletes or renames a file that another office changes meanwhile. The hub keeps that file, and `conflicts list --all` shows nothing.

**Cause.** A conflict is the record of a copy, and a discarded deletion makes none.

**Fix.** Not built. The hub could list the surviving head under the deleting user with a new cause, as it does for rejected permissions. The filer must mark the deletions of owner files,
which need no entry, and the checkers that require a cause for each copy must learn the new one.

**Test.** `discarded_deletion_is_not_listed`, an expected failure.
