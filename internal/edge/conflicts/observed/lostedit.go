package observed

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/provenance"
)

// This file tells package provenance which clients were editing a document when they lost its lease, its path or their handle.

// NoteEditEnd precedes the release of a write handle from an edit session.
func (s *Store) NoteEditEnd(edited *edits.Session, writer *opens.Handle) {
	file := writer.Node()

	if edited.State().IsAuxiliary() || file.Link() != nodes.LinkCurrent || file.Key() != edited.Key() {
		return
	}
	if s.edits.MayHaveLeftPath(edited) {
		defer s.NoteLostPath(edited, writer) // after EndBranch, which may reach the same record
	}
	shard := s.hub.GetShard(edited.Key().DirectoryID)
	s.edits.UpdateLoss(edited)
	isAtRisk := edited.State().IsBranch() || edited.State().Fence != 0 && !shard.IsTermValid()
	if isAtRisk && shard.IsCatalogFresh() && s.edits.IsDescendedFrom(edited, s.catalog.Get(edited.Key())) {
		return // nobody else has changed the file so far, and the outcome of each commit says whether it is applied
	}
	s.UpdateObservedVersions(writer.UID(), file.Parent(), file.Key().Name, func(record provenance.Record) {
		if isAtRisk {
			record.NoteBranch(uint64(writer.Client()), writer.IsRemote(), nodes.GetContentID(file.Inode()))
		} else {
			record.EndBranch(nodes.GetContentID(file.Inode()))
		}
	})
}

// NoteLostPath records a lost edit under the path by which writer has opened edited, whose directory has since been moved.
// The client's next save by name goes to that path, whatever file is there.
func (s *Store) NoteLostPath(edited *edits.Session, writer *opens.Handle) {
	s.updateRecord(NewObservationKeys(writer.UID(), edited.Key(), edited.Path()), func(record provenance.Record) {
		record.NoteBranch(uint64(writer.Client()), writer.IsRemote(), nodes.GetContentID(writer.Node().Inode()))
	})
}

// AdvanceSharedBranch follows a save that has changed the contents previousID. On a branch, the other clients that have
// the file open for writing continue from that save, and have missed no other office's edits by it.
func (s *Store) AdvanceSharedBranch(saved *nodes.Node, previousID string) {
	if edited := s.edits.GetSession(saved.Key()); saved.Link() != nodes.LinkCurrent || edited == nil || !edited.State().IsBranch() {
		return
	}
	for _, writer := range opens.ListWriters(saved) {
		s.UpdateObservedVersions(writer.UID(), saved.Parent(), saved.Key().Name, func(record provenance.Record) {
			record.AdvanceBranch(uint64(writer.Client()), previousID, nodes.GetContentID(saved.Inode()))
		})
	}
}

// NoteLostHandles follows a failover that has taken the write handles of an edit session's members. Its records keep their stamps:
// if the partner remains the primary, it still has the handles, or has noted their loss itself.
func (s *Store) NoteLostHandles(recovered *edits.Session) {
	contentID := nodes.GetContentID(s.edits.FindLastDocument(recovered).Inode)
	for _, member := range recovered.State().Members {
		if member.HasFileOpen() && !recovered.State().IsAuxiliary() && contentID != "" {
			s.storeRecordUpdate(NewObservationKeys(member.UID, recovered.Key(), recovered.Path()), true, func(record provenance.Record) { record.NoteLostEdit(contentID) })
		}
	}
}

// NoteReplacedFences follows the installation of grants. What was loaded in an edit session that has moved to a new fence stays proof.
func (s *Store) NoteReplacedFences(grants []*api.Grant) {
	for _, grant := range grants {
		edited := s.edits.GetSession(namespace.DecodeKey(grant.GetKey()))
		if grant.GetFormerFence() == 0 || edited == nil || edited.State().Fence != grant.GetFence() {
			continue
		}
		for _, member := range edited.State().Members {
			s.updateRecord(NewObservationKeys(member.UID, edited.Key(), edited.Path()), func(record provenance.Record) { record.ReplaceFence(grant.GetFormerFence(), edited.State().Fence) })
		}
	}
}

// NoteSaveOutcome follows the update of the catalog with the outcome of a mutation's group, in which later follow it under its name.
func (s *Store) NoteSaveOutcome(save *api.Mutation, later []*api.Mutation, outcome *api.CommitResponse) {
	if !outcome.GetRejected() && save.GetMode() != api.Mutation_BRANCH {
		return
	}
	key, contentID := namespace.DecodeKey(save.GetKey()), nodes.GetContentID(save.GetInode())
	directory := s.nodes.GetDirectoryByID(key.DirectoryID)
	if directory == nil || !save.GetIsSave() || save.GetCompanion() || save.GetMode() == api.Mutation_RECOVERY {
		return
	}
	head := s.catalog.Get(key)
	isApplied := nodes.GetContentID(head.GetInode()) == contentID ||
		slices.ContainsFunc(later, func(successor *api.Mutation) bool { return successor.GetVersionId() == head.GetVersionId() })
	s.UpdateObservedVersions(save.GetUser().GetUid(), directory, key.Name, func(record provenance.Record) {
		if isApplied {
			record.EndBranch(contentID)
		} else {
			record.NoteLostEdit(contentID)
		}
	})
}

// NoteMissedName follows a save of writer that was meant for key, which its file has left. The client then has another version than key,
// whatever it reads there.
func (s *Store) NoteMissedName(writer *opens.Handle, key namespace.Key) {
	if directory := s.nodes.GetDirectoryByID(key.DirectoryID); directory != nil {
		s.UpdateObservedVersions(writer.UID(), directory, key.Name, func(record provenance.Record) {
			if head := s.tree.GetLiveInode(key); head.GetFileId() == writer.Node().Inode().GetFileId() && record.FindOrigin(nodes.GetContentID(head)).Start != nil &&
				record.GetUser().GetClient() == uint64(writer.Client()) {
				return // its edit session was ended, and key still has its own last save
			}
			record.NoteAbsence(uint64(writer.Client()))
			record.NoteBranch(uint64(writer.Client()), writer.IsRemote(), nodes.GetContentID(writer.Node().Inode()))
		})
	}
}

// NoteUnfinishedSave precedes the end of an edit session. If its save has stalled after the removal of the document, another user
// may create a file under that name, which must stay visible when the save resumes.
func (s *Store) NoteUnfinishedSave(ended *edits.Session) {
	contentID := nodes.GetContentID(ended.Replaced())
	if ended.State().Content == editsession.Replacing && contentID != "" &&
		slices.ContainsFunc(ended.Replacements(), func(key namespace.Key) bool { return s.tree.GetLiveInode(key) != nil }) {
		s.storeRecordUpdate(NewObservationKeys(ended.User().GetUid(), ended.Key(), ended.Path()), false,
			func(record provenance.Record) { record.NoteUnfinishedSave(contentID) })
	}
}
