package provenance

import "leasefs/api"

// NoteInterruptedRemoval records that client creates a file where an interrupted save had removed head.
// Its user has found the document missing, so the new file need not derive from it.
func (r Record) NoteInterruptedRemoval(client ClientID, head Version) {
	if r.EndProof(client); head.Size > 0 {
		r.Removed = &api.RemovedVersion{VersionId: head.ID, ContentId: head.ContentID, Blind: head.IsBlind}
	}
	if r.GetUser() == nil { // an empty record is not stored
		r.User = &api.Observation{ContentId: head.ContentID, Own: head.IsOwn}
	}
}
