package records

import (
	"slices"

	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/workingcopy"
)

// noteFailedSet precedes the loss of the unsaved writes to member, which may interrupt the save of its file set.
func (f *Flushes) noteFailedSet(member *nodes.Node) {
	if member.Link() == nodes.LinkRemoved {
		return // its own client has discarded the file
	}
	for _, marker := range getMarkerList(member).markers {
		f.policy.NoteFailedMember(marker.Key, marker.UID)
	}
}

// NoteIncompleteMember follows a refusal, and precedes the release of writer, since its program closes the members in any order.
// If writer lacks a refused write or its save has failed, the save of its file set is incomplete.
func (f *Flushes) NoteIncompleteMember(writer *opens.Handle) {
	key, working, isRefused := writer.Node().Key(), workingcopy.Get(writer.Node()), getRefusal(writer).cause != nil
	hasFailed := working.Failure() != nil && slices.Contains(working.UnsavedWriters(), writer)
	if !isRefused && !hasFailed || writer.Node().Link() != nodes.LinkCurrent || namespace.IsJournalName(key.Name) {
		return
	}
	if isRefused { // otherwise noteFailedSet does that
		f.policy.NoteFailedMember(key, writer.UID())
	}
	if slices.ContainsFunc(f.sets.ListDocumentSessions(namespace.NewSetID(key, f.sets.FindDocumentRoot(key.DirectoryID) != nil)), func(edited *edits.Session) bool {
		other := f.nodes.GetLinked(edited.Key())
		return other != nil && other != writer.Node() && !namespace.IsJournalName(edited.Key().Name) &&
			workingcopy.Get(other).HasUnpublishedChanges() && workingcopy.Get(other).Editor().GetUid() == writer.UID()
	}) {
		f.policy.NoteFailedFirstMember(key, writer.UID())
	}
}

// NoteInterruptedSets is noteFailedSet for the writes that the end of the previous primary term has discarded. It follows the recovery
// of the edit sessions, without which a marker is of an earlier failure.
func (f *Flushes) NoteInterruptedSets() {
	for _, writer := range f.markers.discardedSaves.Keys() {
		if edited := f.edits.GetSession(writer.Key); edited != nil && edited.State().IsOpenBy(writer.UID) && !f.markers.findDiscardedSave(writer).isReported {
			f.policy.NoteFailedMember(writer.Key, writer.UID)
		}
	}
}
