package edits

import (
	"cmp"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/replica"
	"leasefs/internal/net/wire"
)

// This file stores edit sessions, and continues them in the next primary term.

// SessionPrefix has an api.EditSession for each name.
const SessionPrefix = replica.PrefixSave + "e/"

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

// StoreSession follows a change of an edit session.
func (t *Table) StoreSession(changed *Session) {
	t.hub.NoteOpenFile(changed.base.Key, t.GetSession(changed.base.Key) != nil)
	t.storeSessionRecord(changed.base.Key)
}

// storeSessionRecord stores the edit session on key together with the write-opens in progress, or deletes its record.
func (t *Table) storeSessionRecord(key namespace.Key) {
	edited, openings := t.GetSession(key), t.openings[key]
	if edited == nil && len(openings) == 0 {
		t.primaryTerm.Apply(replica.NewDeletion(SessionPrefix + key.String()))
		return
	} else if edited == nil {
		edited = openings[len(openings)-1].session
	}
	stored := &api.EditSession{
		Key: key.Encode(), User: edited.user, Fence: edited.base.Fence, Lost: edited.base.IsBranch(), HasSaved: edited.base.HasSaved,
		OpenTime: edited.start.openTime, Path: edited.base.Path, AncestorIds: edited.base.AncestorIDs, EpochPosition: edited.start.epochPosition,
		AwaitsReplacement: len(edited.base.Replacements) > 0, IsDocument: edited.base.Role == editsession.Document,
	}
	for _, member := range edited.base.Members {
		// A handle that one failover has lost gives no access to a branch after the next, which would renew its term.
		isLost := member.Phase == editsession.Recovered && edited.base.IsBranch() && edited.base.Content == editsession.Intact
		if (member.Phase != editsession.Suspended || t.IsMidSave(edited)) && !isLost && !slices.Contains(edited.unconfirmedUIDs, member.UID) {
			stored.MemberUids = append(stored.MemberUids, member.UID)
		}
		if member.Phase == editsession.Recovered || member.Phase == editsession.Open && !edited.isClosedBy(member.UID) {
			stored.HandleUids = append(stored.HandleUids, member.UID)
		}
		if member.Phase == editsession.Recovered && member.HadOwnerFile {
			stored.OwnerFileUids = append(stored.OwnerFileUids, member.UID)
		}
		if member.Phase == editsession.Recovered && member.HadShareMode ||
			slices.ContainsFunc(edited.writers, func(writer *opens.Handle) bool { return writer.UID() == member.UID && writer.IsRemote() }) {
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
	record := replica.NewRecord(SessionPrefix+key.String(), stored)
	record.Value = append(record.Value, edited.encodedHead.encode(edited.base.Head)...) // protobuf merges concatenated messages
	position := t.primaryTerm.Apply(record)
	for _, pending := range openings {
		pending.position = cmp.Or(pending.position, position)
	}
}

// DecodeSession returns a stored edit session, which is in no table yet.
func (t *Table) DecodeSession(stored *api.EditSession) *Session {
	decoded := &Session{user: stored.GetUser()}
	decoded.start.wasDocument = stored.GetIsDocument()
	decoded.ids.id, decoded.start.epochPosition, decoded.start.openTime = t.monitor.GenerateID(), stored.GetEpochPosition(), stored.GetOpenTime()
	decoded.base = editsession.Session{
		State: editsession.NewState(editsession.Document, stored.GetFence()), Key: namespace.DecodeKey(stored.GetKey()),
		Path: stored.GetPath(), AncestorIDs: stored.GetAncestorIds(), Head: stored.GetHead(), HasSaved: stored.GetHasSaved(),
	}
	if stored.GetLost() {
		decoded.base.Lease = editsession.Branched
	}
	if stored.GetAwaitsReplacement() {
		decoded.base.Content = editsession.Replacing
	}
	for _, uid := range stored.GetMemberUids() {
		member := editsession.Member{UID: uid}
		if slices.Contains(stored.GetHandleUids(), uid) {
			member.Phase = editsession.Recovered
		}
		decoded.base.Members = append(decoded.base.Members, member)
	}
	for _, uid := range stored.GetHandleUids() {
		if !decoded.base.HasMember(uid) {
			decoded.base.Members = append(decoded.base.Members, editsession.Member{UID: uid, Phase: editsession.Recovered})
			decoded.unconfirmedUIDs = append(decoded.unconfirmedUIDs, uid)
		}
	}
	for index, member := range decoded.base.Members {
		decoded.base.Members[index].HadShareMode = slices.Contains(stored.GetRemoteUids(), member.UID)
		decoded.base.Members[index].HadOwnerFile = slices.Contains(stored.GetOwnerFileUids(), member.UID)
	}
	return decoded
}

// RecoverOwnerFileLock counts a member's handle on the owner file of a decoded edit session as one on its document.
func (t *Table) RecoverOwnerFileLock(recovered *Session) {
	for index, member := range recovered.base.Members {
		if !member.HasFileOpen() && slices.ContainsFunc(recovered.base.Companions, func(name string) bool {
			owner := t.GetSession(namespace.Key{DirectoryID: recovered.base.Key.DirectoryID, Name: name})
			return owner != nil && t.config.Patterns.IsOwnerFile(name) && owner.base.IsOpenBy(member.UID)
		}) {
			recovered.base.Members[index].Phase, recovered.base.Members[index].HadOwnerFile = editsession.Recovered, true
		}
	}
}

// CompleteSession gives a decoded edit session what the operation log says about it.
func (t *Table) CompleteSession(recovered *Session) {
	key, last := recovered.base.Key, t.log.GetLast(recovered.base.Key)
	hasCompanionName := t.FindDocumentSession(key) != nil || t.IsOwnerFileOfClosedDocument(key)
	if hasCompanionName && !recovered.start.wasDocument || last != nil && last.Mutation.GetCompanion() {
		recovered.base.Role = editsession.Companion
	} else if last != nil && last.IsTemporary {
		recovered.base.Role = editsession.Temporary
	}

	awaitsReplacement := recovered.base.Content == editsession.Replacing
	if recovered.base.Content = editsession.Intact; t.IsDocumentMissing(recovered) {
		recovered.base.Content, recovered.replaced = editsession.Replacing, t.FindLastDocument(recovered).Inode
	}
	if awaitsReplacement && recovered.base.Content == editsession.Replacing {
		for _, member := range recovered.base.Members {
			for _, temporary := range t.hints.ListTemporaries(key.DirectoryID, member.UID) {
				recovered.base.Replacements = append(recovered.base.Replacements, temporary.Key())
			}
		}
	}
	t.sessions.Put(&recovered.base, recovered)
}
