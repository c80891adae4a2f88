package vfs

import (
	"cmp"
	"maps"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/replica"
)

// newRecord returns the mutation that puts inode, or nothing if it is nil, under the session's name.
func (fs *FileSystem) newRecord(session *editSession, user *api.User, inode *api.Inode, draft *api.Draft) *oplog.Record {
	fs.noteRecord(session, user.GetUid(), inode)
	mutation := &api.Mutation{
		Key: session.Key.Encode(), Fence: session.Fence, BaseVersionId: fs.getView(session.Key).versionID, Inode: inode,
		EditSessionId: session.id, User: user, SaveTime: fs.readWallTime(), Companion: session.IsCompanion(), EpochPosition: session.epochPosition,
	}
	if inode != nil {
		mutation.VersionId = fs.generateID()
	} else { // the hub learns of the removal under the present ID only
		maps.DeleteFunc(session.idsBySaver, func(_ uint32, saver saverID) bool { return saver.id != session.id })
	}
	if session.IsCompanion() {
		mutation.Fence = 0 // a companion commits under whatever lease the office has then
	} else if session.IsBranch() {
		mutation.Mode, mutation.IsSave = api.Mutation_BRANCH, inode != nil && session.hasSaved
	}
	return &oplog.Record{Mutation: mutation, Draft: draft, IsTemporary: session.IsTemporary(), SessionOpenTime: session.openTime, AppendTime: fs.now()}

}

// markAsSave marks a record as carrying content that must survive a rejection.
func (fs *FileSystem) markAsSave(record *oplog.Record, session *editSession, client filesystem.ClientID, lacksProof bool) {
	mutation := record.Mutation
	mutation.IsSave, session.hasSaved = true, true
	if last := fs.log.GetLast(session.Key); last != nil && last.Mutation.GetIsSave() && session.idsBySaver[mutation.GetUser().GetUid()].client != client {
		last.MayBeCopied = true // a proof can be wrong, so the history must get the save of each client
	}
	fs.selectSessionID(session, mutation, client, lacksProof)
}

// saverID is the edit session ID of a user's last save, and the client that made it.
type saverID struct {
	id     string
	client filesystem.ClientID
}

// selectSessionID sets the edit session ID of a save. The hub keeps one conflict copy per ID, so users have different
// ones. So have two clients of one user, unless the second has proof that it continues the work of the first.
func (fs *FileSystem) selectSessionID(session *editSession, save *api.Mutation, client filesystem.ClientID, lacksProof bool) {
	uid := save.GetUser().GetUid()
	switch last := session.idsBySaver[uid]; {
	case session.idsBySaver == nil && !lacksProof:
	case last.id == "" || lacksProof && (client == 0 || client != last.client),
		client != last.client && save.GetBaseVersionId() == "": // the first client may have moved its file away
		session.id = fs.generateID()
	default:
		session.id = last.id
	}
	if session.idsBySaver == nil || save.GetReplaced() != nil { // no later save may supersede the copy of the replaced version
		session.idsBySaver = map[uint32]saverID{}
	}
	session.idsBySaver[uid], save.EditSessionId = saverID{session.id, client}, session.id
}

// appendRecords adds the records of one operation to the log.
func (fs *FileSystem) appendRecords(records []*oplog.Record, endsGroup bool, otherWrites ...replica.Record) (position uint64) {
	fs.noteLocalLinks(records)
	fs.noteMemberRecords(records)
	fs.markSetMembers(records...)
	fs.markPermissionChanges(records)
	fs.markPathLimits(records)
	fs.markCommitOrders(records)
	for _, record := range records {
		record.Mutation.EpochPosition = cmp.Or(record.Mutation.GetEpochPosition(), fs.getEpochPosition(record.Key()))
		record.KeepsContents = namespace.HaveSameContents(fs.getView(record.Key()).inode, record.Mutation.GetInode())
	}
	fs.lastPosition = fs.log.Append(records, endsGroup, otherWrites...)
	fs.workDue.Broadcast()
	return fs.lastPosition
}
