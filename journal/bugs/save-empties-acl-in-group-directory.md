# A save emptied a document's ACL

**Found by.** An independent, model-run test of earlier fixes.

**How it showed.** The directory's ACL named a group, and the document's two of its members. After `sed -i`, or a save by deletion and creation, neither could open it over SMB.

**Cause.** The new file got the intersection of its inherited ACL and the document's, without knowledge of group membership.

**Fix.** A file that a save creates in the document's directory takes the document's ACL, if that directory admits the saver only through a group. Any other file keeps the intersection,
and now also the document's entries for its owner. Copying the ACL always was not kept: an unrelated private file would get the document's readers, [as undo files did](copied-backup-lifts-later-restriction.md).

In such a directory, an unrelated file that replaces a document by the calls of a save gets the document's readers, also those outside the group.
If the directory's ACL names the saver, the document's other users still lose their rights. An exact fix needs the groups of each user in the ACL.

**Test.** `save_empties_acl_in_group_directory`, `unrelated_file_gains_no_reader`. `replacement_in_group_directory_gains_reader` and `save_drops_group_member_from_acl` are expected to fail.
