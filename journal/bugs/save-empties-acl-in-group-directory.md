# A save empties a document's ACL (open)

**Found by.** An independent, model-run test of earlier fixes.

**How it showed.** The directory's ACL named a group, and the document's two of its members. After `sed -i`, or a save by deletion and creation, neither could open it over SMB.

**Cause.** The new file gets the intersection of its inherited ACL and the document's, without knowledge of group membership.

**Fix.** None. Copying the document's ACL passed the script, and was not kept: an unrelated private file that takes the name would get the document's readers, [as undo files did](copied-backup-lifts-later-restriction.md). An exact fix needs the groups of each user in the ACL.

**Test.** `save_empties_acl_in_group_directory` is an expected failure.
