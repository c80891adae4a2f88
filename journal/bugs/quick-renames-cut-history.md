# Two renames within one commit cut off a history

**Found by.** An independent, model-run test of the administrative commands.

**How it showed.** `history` showed one version with too low a number, and `download --version 2` returned the third version.

**Cause.** The origin's number ignored that an uncommitted rename continues its own origin's numbers, and the commands searched by that number. A save by rename that superseded the rename also dropped the origin.

**Fix.** The filer numbers uncommitted records as the hub will, a superseding save keeps the origin, and the commands find the renamed version by its ID. No cost. Numbers that were already stored too low stay.

**A second cause.** That test failed once in CI. If the temporary file had been committed, the save had an origin of its own, and superseded the document's arrival with its origin.
A simulation of 180 combinations of pauses showed it in 22. Such a save no longer supersedes the arrival, which costs one more version.

**Test.** `TestSaveFromACommittedFileKeepsTheFormerNameOfADocument`, `two_renames_lose_history`, `TestVersionNumbersContinueAcrossQuickRenames`, `TestHistoryKeepsItsNumbersAcrossQuickRenamesAndSaves`.
