# A revert undid a colleague's writes

**Found by.** An independent test of reverts.

**How it showed.** Two users had a log or a SQLite database open. A revert of the one who closed it removed the other's line or row, and listed nothing.

**Cause.** A version named only its last writer.

**Fix.** It [records its coauthors](../coauthors.md), and a revert lists it instead of undoing it.

**Test.** `revert_undoes_colleagues_append`, `revert_discards_colleagues_transaction`, `revert_omits_writes_in_colleagues_version`, and those in `coauthors_test.go`.
