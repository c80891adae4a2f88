package observed

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/provenance"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/workingcopy"
)

// DescribeVersion returns inode as the user uid sees it.
func (s *Store) DescribeVersion(uid uint32, inode *api.Inode, size uint64) provenance.Version {
	return provenance.Version{ContentID: nodes.GetContentID(inode), Size: size, IsBlind: inode.GetBlind(), IsOwn: s.nodes.IsAuthor(uid, inode)}
}

// DescribeHead returns the last acknowledged version of a name.
func (s *Store) DescribeHead(uid uint32, key namespace.Key) provenance.Version {
	current := s.tree.GetView(key)
	if linked := s.nodes.GetLinked(key); linked != nil && workingcopy.Get(linked).FlushRecord() != nil {
		current = nodes.View{Inode: workingcopy.Get(linked).FlushRecord().Mutation.GetInode(), PendingDraft: workingcopy.Get(linked).FlushRecord().Draft,
			VersionID: workingcopy.Get(linked).FlushRecord().Mutation.GetVersionId()}
	}
	head := s.DescribeVersion(uid, current.Inode, current.GetSize())
	head.ID, head.IsSymlink = current.VersionID, current.Inode.GetKind() == api.Kind_KIND_SYMLINK
	head.IsCommitted = current.Entry.GetInode() != nil
	if session := s.edits.GetSession(key); current.Inode.GetBackup() && session != nil && session.State().IsCompanion() {
		if former := getLastFormerName(current.Inode); former == nil || s.tree.GetLiveInode(namespace.DecodeKey(former.GetKey())) != nil {
			head.Size = 0 // the save of its successor has judged it under its document's name
		}
	}
	return head
}

// NoteWithdrawal makes the writers of a flush record that will not become a version know what they knew before it.
func (s *Store) NoteWithdrawal(failed *nodes.Node) {
	s.primaryTerm.Apply(getObservedNode(failed).formerObservedVersions...)
	ClearUndoRecords(failed)
}

// ClearUndoRecords precedes a save that continues no flush record.
func ClearUndoRecords(saved *nodes.Node) { getObservedNode(saved).formerObservedVersions = nil }

// AddUndoRecords adds writes that NoteWithdrawal applies.
func AddUndoRecords(saved *nodes.Node, records ...replica.Record) {
	state := getObservedNode(saved)
	state.formerObservedVersions = append(state.formerObservedVersions, records...)
}

// AddFirstUndoRecord is AddUndoRecords, unless an earlier write has the key of record.
func AddFirstUndoRecord(saved *nodes.Node, record replica.Record) {
	if !slices.ContainsFunc(getObservedNode(saved).formerObservedVersions, func(other replica.Record) bool { return other.Key == record.Key }) {
		AddUndoRecords(saved, record)
	}
}
