# `activity` omitted a deletion before a colleague's creation

**Found by.** An independent test of the activity log.

**How it showed.** In an outage one user deleted a file, and another created that name. The log had only the second user's `save`.

**Cause.** The hub drops a deletion whose group refills the name, because that is a step of a save by rename.

**Fix.** From revision 5 on it does so only if the same user refills it. That costs one version in the history.

**Test.** `activity_omits_deletion_before_colleagues_creation`, `TestActivityHasADeletionBeforeAColleaguesCreation`.
