package provenance

import (
	"google.golang.org/protobuf/proto"

	"leasefs/api"
)

// NoteRenamedRead records that client has read the path's last version under the name that its user has renamed it to, so that
// its next save is no plot. isLearned says that it has read more than half.
//
// An outdated editor's save may also read its backup. So an older version stays known, except to a new client that has loaded
// this one. That client is a filter, and would count as current if it had read the file before the rename.
func (r Record) NoteRenamedRead(client ClientID, version Version, isLearned bool, firstRead *api.Stamp) {
	user := r.GetUser()
	switch {
	case !knowsOther(user, version) && !knowsOther(r.findClient(client), version):
		r.learnVersion(client, version, api.Observation_READ, 0, firstRead)
	case isLearned && !r.HasClient(client) && user.GetOwn():
		r.learnVersion(client, version, api.Observation_READ, 0, firstRead)
		r.User = user
	default:
		r.noteForeignLoad(client, version)
	}
}

// FollowRename returns the record for the new path of a document, which is in directoryID and has headContentID.
// It has no proof. A rename makes the head blind, so isEdited says that it was no plot before.
func (r Record) FollowRename(headContentID, directoryID string, isEdited bool) Record {
	convert := func(known *api.Observation) *api.Observation {
		if known = proto.CloneOf(known); known == nil {
			return nil
		}
		if known.GetContentId() != headContentID {
			known.Own, known.PlacedContentId = known.GetOwn() && !isEdited, headContentID
		}
		if known.GetSource() == api.Observation_WRITTEN {
			known.Source = api.Observation_OPENED
		}
		known.Source, known.Fence = min(known.GetSource(), api.Observation_READ), 0
		return known
	}
	followed := &api.ObservedVersions{
		User: convert(r.GetUser()), Facts: r.GetFacts(), BranchContentId: r.GetBranchContentId(), DirectoryId: directoryID,
		RemoteLoadExpiryHour: r.GetRemoteLoadExpiryHour(), RemoteEditExpiryHour: r.GetRemoteEditExpiryHour(),
	}
	for _, known := range r.GetClients() {
		followed.Clients = append(followed.Clients, convert(known))
	}
	return Record{followed}
}

// AddEditors follows NoteRename. It adds the user's clients that have loaded the file under its former path, whose record
// FollowRename has made followed. They would otherwise be judged by what the renaming client knows.
func (r Record) AddEditors(followed Record) {
	for _, known := range followed.GetClients() {
		if client := known.GetClient(); followed.HasLoaded(client) && !r.HasClient(client) && len(r.GetClients()) < MaxClients {
			r.setClient(known)
		}
	}
}

// HasUsed reports whether contentID is the last version that the user has known or removed.
func (r Record) HasUsed(contentID string) bool {
	return r.GetUser().GetContentId() == contentID || r.GetRemoved().GetContentId() == contentID
}

// SetDocument precedes an update for the file that has the record's path. If another user has renamed the previous document
// away, an editor may still hold it.
func (r Record) SetDocument(documentID string, lastFormerName *api.FormerName) {
	if r.GetDocumentId() != documentID && r.GetDocumentId() != "" && r.GetRemoved() == nil {
		previous := proto.CloneOf(r.ObservedVersions)
		previous.Earlier, previous.PreviousDocument = nil, nil
		r.PreviousDocument = previous
	}
	r.DocumentId, r.LastFormerName = documentID, lastFormerName
}

// KeepOutdatedRenamer calls NoteOutdatedPlacement if the user has only renamed contentID to the path of r, and knew an older version
// under the path of former. isEdited is as for FollowRename.
func (r Record) KeepOutdatedRenamer(former Record, contentID string, isEdited bool) (isChanged bool) {
	placed := r.GetUser()
	if placed.GetContentId() != contentID || !placed.GetOwn() || placed.GetProven() != nil || placed.GetLearned() != nil || former.GetRemoved().GetContentId() != contentID {
		return false
	}
	known := former.findLast(placed.GetClient())
	if isChanged = known != nil && known.GetContentId() != contentID && (isEdited || !known.GetOwn()); isChanged {
		r.NoteOutdatedPlacement(placed.GetClient(), contentID)
	}
	return isChanged
}
