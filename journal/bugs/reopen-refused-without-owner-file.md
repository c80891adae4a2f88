# The last step of a save on a branch was refused after another office had removed its owner file

**Found by.** The fault test.

**How it showed.** An editor kept its document open across an outage in which another office edited it. After the link had returned, its save succeeded and its reopen was refused.

**Cause.** On a working link that reopen needs the editor's owner file, which the other office's editor had replaced and removed. A unit test reproduces this; the run's record does not show owner files.

**Fix.** The edit session remembers which client has written an owner file, until its user removes it. That client's save by rename may reopen the document
within 15 s of idle time, which excludes the filer's pauses and calls. The limit of 1 s by the wall clock, while the former handle is open, no longer applies to such a save.

**Test.** `TestSaveReopensItsBranchAfterAnotherOfficeHasRemovedItsOwnerFile`.
