package api

// MutationRevision is the Mutation.revision that a filer sends. The hub applies these rules only from revision 1 on:
//
//   - A version that a deletion without proof has left in a name's record leaves it only as a listed copy.
//   - A file set with if_stale also counts if its lease session has lost any lease, or its office has missed a restore.
//   - A resent version keeps its first position, and another office's version never joins a set's copy by its save time.
//   - The copy of a file set gets a missing member when that member's contents arrive. It has the group's version of a
//     member that is already the head, and no journal that its database was saved without.
//   - A replaced journal of a database becomes a listed copy, never a visible one.
//   - A salvaged group continues an incomplete copy of its set, and a set's copy goes on growing with one member left.
//   - A discarded mutation that follows the last applied one of its name lists nothing, since it has replaced nothing.
//
// It applies these rules only from revision 2 on:
//
//   - A rejected group that nobody contests takes effect whole, in both of its shards.
//   - In a contested group, a put with must_be_kept counts as a save unless its contents stay in a file of the group.
//   - A file that a contested group applies to a name gets a file ID of its own, since its former name may remain.
//   - A rejected save equals the head only if its named streams do too.
//   - A replaced version is kept if one of its named streams is overwritten, even if its bytes are equal or empty.
//   - A companion that is not applied still lists the version that its client has removed from its name without proof.
//   - A RECOVERY save that comes with a kept file set updates the copy of that set.
//   - Only the first companion of a name has its base checked, also if an ordinary mutation of the name precedes it.
//   - A backup that cannot be applied becomes a visible copy if its document's name is left empty.
//   - Deleted names do not count against the size of a file set, and a copy that lacks files is marked.
//   - The RECOVERY save of a companion is no version of its name.
//   - A partial save keeps the version that it replaces even if their bytes are equal, and a displaced version is kept.
//
// It applies these rules only from revision 3 on:
//
//   - A replay takes effect although a restored hub has not confirmed the fences of its lease session.
//   - A witnessed head that is not trusted joins the history, and a trusted one deletes the files that its set lacks, and renames its subdirectories.
//   - After a restore, an office's own head contests its file set if it precedes the branch and differs from it.
//   - A directory's named streams that are overwritten or not applied are kept in an empty file beside it.
//   - A displaced version without bytes is kept for its named streams.
//   - The copy of a set for an outdated save has none of the later saves of its group.
//   - An expired lease on an absent name does not contest a file set.
//   - A contested group deletes a leased name whose file it has renamed into a save on a branch.
//
// Revision 4 accompanies ControlVersion 6. The hub applies these rules only from it on:
//
//   - The rejected deletion of a rollback journal makes a copy of its database.
//   - A file set with a stem has one applied copy, which equals its heads.
//   - The copy of a replaced database has its journals, and no other copy has the name of a journal.
//   - A replay is contested if the salvage of a flush record has copied one of its saves.
//   - A deletion in the commit of a replaced version precedes the save that replaces it.
//   - In a contested group, a put with must_be_kept counts as a save if its name had or has another file.
//
// Revision 5 accompanies ControlVersion 7. The hub applies these rules only from it on:
//
//   - A rejected change of a shared set can take effect if the lease on that set has not been revoked.
//   - A journal has the stem of its database, and a name with a journal is not ignored in its file set.
//   - A mkdir of a passed generation fails, unless it has been taken with that ID before.
//   - A deletion is a version although the group refills its name, if another user does that.
const MutationRevision = 5

// PreviousEpochPosition is a Mutation.epoch_position that precedes every restore.
const PreviousEpochPosition = 1
