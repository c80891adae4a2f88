package vfs

import (
	"cmp"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/savehint"
	"leasefs/internal/net/wire"
)

// This file stores edit sessions, and continues them in the next primary term.

const sessionPrefix = replica.PrefixSave + "e/"

// headEncoding keeps the largest field of an edit session's record, which each open and close stores again.
type headEncoding struct {
	head    *api.Entry
	encoded []byte
}

// encode returns an api.EditSession that has only head.
func (e *headEncoding) encode(head *api.Entry) []byte {
	if e.head != head {
		e.head, e.encoded = head, wire.MustMarshal(&api.EditSession{Head: head})
	}
	return e.encoded
}

func (fs *FileSystem) storeSession(changed *editSession) {
	fs.getShard(changed.Key.DirectoryID).openFiles.noteChange(changed.Key, fs.getSession(changed.Key) != nil)
	fs.storeSessionRecord(changed.Key)
}

// storeSessionRecord stores the edit session on key together with the write-opens in progress, or deletes its record.
func (fs *FileSystem) storeSessionRecord(key namespace.Key) {
	edited, openings := fs.getSession(key), fs.openings[key]
	if edited == nil && len(openings) == 0 {
		fs.primaryTerm.Apply(replica.NewDeletion(sessionPrefix + key.String()))
		return
	} else if edited == nil {
		edited = openings[len(openings)-1].session
	}
	stored := &api.EditSession{
		Key: key.Encode(), User: edited.user, Fence: edited.Fence, Lost: edited.IsBranch(), HasSaved: edited.hasSaved,
		OpenTime: edited.openTime, Path: edited.Path, AncestorIds: edited.AncestorIDs, EpochPosition: edited.epochPosition,
		AwaitsReplacement: len(edited.Replacements) > 0,
	}
	for _, member := range edited.Members {
		// A handle that one failover has lost gives no access to a branch after the next, which would renew its term.
		isLost := member.Phase == editsession.Recovered && edited.IsBranch() && edited.Content == editsession.Intact
		if (member.Phase != editsession.Suspended || fs.isMidSave(edited)) && !isLost && !slices.Contains(edited.unconfirmedUIDs, member.UID) {
			stored.MemberUids = append(stored.MemberUids, member.UID)
		}
		if member.HasFileOpen() {
			stored.HandleUids = append(stored.HandleUids, member.UID)
		}
		if member.Phase == editsession.Recovered && member.HadOwnerFile {
			stored.OwnerFileUids = append(stored.OwnerFileUids, member.UID)
		}
		if member.Phase == editsession.Recovered && member.HadShareMode ||
			slices.ContainsFunc(edited.writers, func(writer *handle) bool { return writer.uid == member.UID && writer.isRemote }) {
			stored.RemoteUids = append(stored.RemoteUids, member.UID)
		}
	}
	for _, pending := range openings {
		uid := pending.session.user.GetUid()
		if !slices.Contains(stored.HandleUids, uid) {
			stored.HandleUids = append(stored.HandleUids, uid)
		}
		if pending.isRemote && !slices.Contains(stored.RemoteUids, uid) {
			stored.RemoteUids = append(stored.RemoteUids, uid)
		}
	}
	record := replica.NewRecord(sessionPrefix+key.String(), stored)
	record.Value = append(record.Value, edited.encodedHead.encode(edited.head)...) // protobuf merges concatenated messages
	position := fs.primaryTerm.Apply(record)
	for _, pending := range openings {
		pending.position = cmp.Or(pending.position, position)
	}
}

func (fs *FileSystem) decodeSession(stored *api.EditSession) *editSession {
	decoded := &editSession{
		id: fs.generateID(), user: stored.GetUser(), hasSaved: stored.GetHasSaved(), head: stored.GetHead(), epochPosition: stored.GetEpochPosition(),
		openTime: stored.GetOpenTime(), activityTime: fs.now(),
	}
	decoded.Session = editsession.Session{
		State: editsession.NewState(editsession.Document, stored.GetFence()), Key: namespace.DecodeKey(stored.GetKey()),
		Path: stored.GetPath(), AncestorIDs: stored.GetAncestorIds(),
	}
	if stored.GetLost() {
		decoded.Lease = editsession.Branched
	}
	if stored.GetAwaitsReplacement() {
		decoded.Content = editsession.Replacing
	}
	for _, uid := range stored.GetMemberUids() {
		member := editsession.Member{UID: uid}
		if slices.Contains(stored.GetHandleUids(), uid) {
			member.Phase = editsession.Recovered
		}
		decoded.Members = append(decoded.Members, member)
	}
	for _, uid := range stored.GetHandleUids() {
		if !decoded.HasMember(uid) {
			decoded.Members = append(decoded.Members, editsession.Member{UID: uid, Phase: editsession.Recovered})
			decoded.unconfirmedUIDs = append(decoded.unconfirmedUIDs, uid)
		}
	}
	for index, member := range decoded.Members {
		decoded.Members[index].HadShareMode = slices.Contains(stored.GetRemoteUids(), member.UID)
		decoded.Members[index].HadOwnerFile = slices.Contains(stored.GetOwnerFileUids(), member.UID)
	}
	return decoded
}

// recoverSessions continues the edit sessions of the previous primary term and publishes what their handles
// had acknowledged.
func (fs *FileSystem) recoverSessions() {
	fs.editSessionTable = editSessionTable{
		sessions: editsession.NewTable[*editSession](), openings: map[namespace.Key][]*opening{}, expectedRetries: map[namespace.Key][]*expectedRetry{},
	}
	replica.ScanPrefix(fs.primaryTerm, sessionPrefix, func(record replica.Record) {
		fs.indexSession(fs.decodeSession(replica.Decode[api.EditSession](record)))
	})
	fs.recoverCriticalSections()
	fs.publishFlushRecords()
	var temporaries []*oplog.Record
	for record := range fs.log.Records {
		if record.IsTemporary && !record.IsDeletion() && fs.log.GetLast(record.Key()) == record {
			temporaries = append(temporaries, record)
		}
	}
	slices.SortFunc(temporaries, func(a, b *oplog.Record) int { return cmp.Compare(a.Mutation.GetSequence(), b.Mutation.GetSequence()) })
	for _, record := range temporaries {
		fs.trackTemporary(record.Key(), record.Mutation.GetUser().GetUid(), savehint.FormerClient)
	}
	for _, recovered := range fs.sessions.List(editsession.All()) {
		fs.recoverOwnerFileLock(recovered)
	}
	for _, recovered := range fs.sessions.List(editsession.All()) {
		fs.recoverSession(recovered)
	}
}

// recoverOwnerFileLock counts a member's handle on the owner file of a decoded edit session as one on its document.
func (fs *FileSystem) recoverOwnerFileLock(recovered *editSession) {
	for index, member := range recovered.Members {
		if !member.HasFileOpen() && slices.ContainsFunc(recovered.Companions, func(name string) bool {
			owner := fs.getSession(namespace.Key{DirectoryID: recovered.Key.DirectoryID, Name: name})
			return owner != nil && fs.config.Patterns.IsOwnerFile(name) && owner.IsOpenBy(member.UID)
		}) {
			recovered.Members[index].Phase, recovered.Members[index].HadOwnerFile = editsession.Recovered, true
		}
	}
}

// recoverSession completes a decoded edit session from the operation log, and applies the failover to it.
func (fs *FileSystem) recoverSession(recovered *editSession) {
	key, last := recovered.Key, fs.log.GetLast(recovered.Key)
	if fs.findDocumentSession(key) != nil || fs.isOwnerFileOfClosedDocument(key) || last != nil && last.Mutation.GetCompanion() {
		recovered.Role = editsession.Companion
	} else if last != nil && last.IsTemporary {
		recovered.Role = editsession.Temporary
	}
	if last != nil {
		fs.startMemberProbe(recovered)
	}
	awaitsReplacement := recovered.Content == editsession.Replacing
	if recovered.Content = editsession.Intact; fs.isDocumentMissing(recovered) {
		recovered.Content, recovered.replaced = editsession.Replacing, fs.findLastDocument(recovered).inode
	}
	if awaitsReplacement && recovered.Content == editsession.Replacing {
		for _, member := range recovered.Members {
			for _, temporary := range fs.hints.ListTemporaries(key.DirectoryID, member.UID) {
				recovered.Replacements = append(recovered.Replacements, temporary.Key())
			}
		}
	}
	fs.sessions.Put(&recovered.Session, recovered)
	fs.noteLostHandles(recovered)
	fs.stepSession(recovered, editsession.Event{Kind: editsession.Failover, Hints: editsession.Hints{IsSaving: fs.isMidSave(recovered)}})
	if last == nil && recovered.head.GetInode() == nil && (!recovered.isPlaceholder() || recovered.Lease != editsession.Leased) {
		fs.endSession(recovered) // it would hide a file that another office creates
	} else if fs.getSession(key) == recovered &&
		(recovered.IsBranch() || slices.ContainsFunc(recovered.Members, func(member editsession.Member) bool { return member.HadOwnerFile })) {
		fs.storeSession(recovered)
	}
}
