package edits

import (
	"maps"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/oplog"
)

// saverID is the edit session ID of a user's last save, and the client that made it.
type saverID struct {
	id     string
	client filesystem.ClientID
}

// MarkAsSave marks a record as carrying content that must survive a rejection.
func (t *Table) MarkAsSave(record *oplog.Record, session *Session, client filesystem.ClientID, lacksProof bool) {
	mutation := record.Mutation
	mutation.IsSave, session.base.HasSaved = true, true
	if last := t.log.GetLast(session.base.Key); last != nil && last.Mutation.GetIsSave() && session.ids.idsBySaver[mutation.GetUser().GetUid()].client != client {
		last.MayBeCopied = true // a proof can be wrong, so the history must get the save of each client
	}
	t.selectSessionID(session, mutation, client, lacksProof)
}

// DropFormerIDs keeps later saves from continuing under an ID other than the present one.
func (s *Session) DropFormerIDs() {
	maps.DeleteFunc(s.ids.idsBySaver, func(_ uint32, saver saverID) bool { return saver.id != s.ids.id })
}

// IsLastSaver reports whether client has made the last save of the user uid.
func (s *Session) IsLastSaver(uid uint32, client filesystem.ClientID) bool {
	saver, hasSaved := s.ids.idsBySaver[uid]
	return hasSaved && saver.client == client
}

// selectSessionID sets the edit session ID of a save. The hub keeps one conflict copy per ID, so users have different
// ones. So have two clients of one user, unless the second has proof that it continues the work of the first.
func (t *Table) selectSessionID(session *Session, save *api.Mutation, client filesystem.ClientID, lacksProof bool) {
	uid := save.GetUser().GetUid()
	switch last := session.ids.idsBySaver[uid]; {
	case session.ids.idsBySaver == nil && !lacksProof:
	case last.id == "" || lacksProof && (client == 0 || client != last.client),
		client != last.client && save.GetBaseVersionId() == "": // the first client may have moved its file away
		session.ids.id = t.monitor.GenerateID()
	default:
		session.ids.id = last.id
	}
	if session.ids.idsBySaver == nil || save.GetReplaced() != nil { // no later save may supersede the copy of the replaced version
		session.ids.idsBySaver = map[uint32]saverID{}
	}
	session.ids.idsBySaver[uid], save.EditSessionId = saverID{session.ids.id, client}, session.ids.id
}
