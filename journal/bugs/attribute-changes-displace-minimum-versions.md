# Five `chmod` calls let retention delete all earlier contents of a file

**Found by.** A suspicion from an independent, model-run test of the operator's tools.

**How it showed.** After four saves and five changes of mode, garbage collection left five versions with the present bytes.

**Cause.** Each version counted toward `history_min_versions`.

**Fix.** Retention also keeps the last version of each of that many earlier contents, under any name. The changes of attributes between them still expire, so a
file that is only touched keeps a short history.

**Test.** `TestAttributeChangesDisplaceNoMinimumVersion`.
