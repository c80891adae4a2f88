package records

import "leasefs/internal/edge/nodes"

// noteFailedSet precedes the loss of the unsaved writes to member, which may interrupt the save of its file set.
func (f *Flushes) noteFailedSet(member *nodes.Node) {
	if member.Link() == nodes.LinkRemoved {
		return // its own client has discarded the file
	}
	for _, marker := range getMarkerList(member).markers {
		f.policy.NoteFailedMember(marker.Key, marker.UID)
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
