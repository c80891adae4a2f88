package edits

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/namepattern"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
)

// GetEpochPosition returns the api.Mutation.EpochPosition of a change of key.
func (t *Table) GetEpochPosition(key namespace.Key) uint64 {
	if edited := t.GetSession(key); edited != nil {
		return edited.start.epochPosition
	}
	return t.hub.GetShard(key.DirectoryID).Cursor()
}

// IsCompanion reports whether key has an edit session as an owner file or a backup.
func (t *Table) IsCompanion(key namespace.Key) bool {
	session := t.GetSession(key)
	return session != nil && session.base.IsCompanion()
}

// IsOwnerFileInUse reports whether key is the owner file of a document that is being edited. Its saves are not
// guarded against failures, so none of them has proof. A closed file that is new or gone is a step of a save, and no such document.
func (t *Table) IsOwnerFileInUse(key namespace.Key) bool {
	if !t.IsCompanion(key) || !t.config.Patterns.IsOwnerFile(key.Name) {
		return false
	}
	for document := range t.SelectSessions(editsession.WithCompanion(key)) {
		if document.base.HasFileOpen() || !document.start.beganAbsent && (t.tree.GetLiveInode(document.base.Key) != nil || t.IsMidSave(document)) {
			return true
		}
	}
	return false
}

// IsOnlyRecoveredBy reports whether the edit session remains only for a handle of uid that a failover has lost, outside a save.
func (s *Session) IsOnlyRecoveredBy(uid uint32) bool {
	return len(s.base.Members) == 1 && s.base.Members[0].UID == uid && s.base.Members[0].Phase == editsession.Recovered && s.base.Content == editsession.Intact
}

// CanEndFor is IsOnlyRecoveredBy, except that it disregards the lost handles of other users' local programs, which cannot resume them.
func (s *Session) CanEndFor(uid uint32) bool {
	return len(s.base.Members) > 0 && s.base.Content == editsession.Intact && !slices.ContainsFunc(s.base.Members, func(member editsession.Member) bool {
		return member.Phase != editsession.Recovered || member.UID != uid && member.HadShareMode
	})
}

// ListJournalKeys returns the names that the journals of database can have.
func ListJournalKeys(database namespace.Key) (keys []namespace.Key) {
	for _, name := range namespace.ListJournalNames(database.Name) {
		keys = append(keys, namespace.Key{DirectoryID: database.DirectoryID, Name: name})
	}
	return keys
}

// IsEditingBeside reports whether a user edits another document in the directory of key.
func (t *Table) IsEditingBeside(uid uint32, key namespace.Key) bool {
	return t.FindSession(editsession.EditedBy(key.DirectoryID, uid), func(edited *Session) bool { return edited.base.Key != key }) != nil
}

// IsTemporaryName reports whether a file that a user creates at key needs no lease.
func (t *Table) IsTemporaryName(uid uint32, key namespace.Key) bool {
	if t.config.Patterns.IsTemporary(key.Name) {
		return t.IsEditingBeside(uid, key)
	}
	return slices.ContainsFunc(namepattern.ListExtendedNames(key.Name), func(name string) bool {
		edited := t.GetSession(namespace.Key{DirectoryID: key.DirectoryID, Name: name})
		return edited != nil && !edited.base.IsAuxiliary() && edited.base.IsOpenBy(uid)
	})
}

// IsPartOfSave reports whether key is a temporary or companion name beside a document that the user edits.
func (t *Table) IsPartOfSave(uid uint32, key namespace.Key) bool {
	document := t.FindDocumentSession(key)
	return document != nil && document.base.HasMember(uid) || t.IsTemporaryName(uid, key)
}

// HasOpenCompanion reports whether a companion of a document has a write handle of the user uid.
func (t *Table) HasOpenCompanion(edited *Session, uid uint32) bool {
	return slices.ContainsFunc(edited.base.Companions, func(name string) bool {
		open := t.GetSession(namespace.Key{DirectoryID: edited.base.Key.DirectoryID, Name: name})
		return open != nil && open.base.IsCompanion() && slices.ContainsFunc(open.writers, func(writer *opens.Handle) bool { return writer.UID() == uid })
	})
}

// IsMidSave reports whether a document is missing, and a file exists that is expected to replace it.
func (t *Table) IsMidSave(edited *Session) bool {
	return t.IsDocumentMissing(edited) && slices.ContainsFunc(edited.base.Replacements, func(key namespace.Key) bool { return t.tree.GetLiveInode(key) != nil })
}

// HasOwnerFile reports whether a user of this office has written an owner file of a document.
func (t *Table) HasOwnerFile(edited *Session, uid uint32) bool {
	return slices.ContainsFunc(t.config.Patterns.ListPossibleOwners(edited.base.Key.Name), func(name string) bool {
		return t.nodes.IsAuthor(uid, t.tree.GetLiveInode(namespace.Key{DirectoryID: edited.base.Key.DirectoryID, Name: name}))
	})
}

// HasBranch reports whether key has an edit session that has lost its lease.
func (t *Table) HasBranch(key namespace.Key) bool {
	edited := t.GetSession(key)
	return edited != nil && edited.base.IsBranch()
}

// IsOwnerFileOfClosedDocument reports whether key is an owner file even if no document has an edit session.
// A file such as "~$x.xlsx" is a document itself if there is no "x.xlsx".
func (t *Table) IsOwnerFileOfClosedDocument(key namespace.Key) bool {
	if !t.config.Patterns.HasOwnerPrefix(key.Name) {
		return false
	}
	document := namespace.Key{DirectoryID: key.DirectoryID, Name: t.config.Patterns.FindOwnedDocument(key.Name)}
	return document.Name == "" || t.tree.GetLiveInode(document) != nil
}

// IsAboveOwnSession reports whether key is a directory on the path of one of the user's edit sessions.
func (t *Table) IsAboveOwnSession(uid uint32, key namespace.Key) bool {
	linked := t.nodes.GetLinked(key)
	return linked != nil && namespace.IsDirectory(linked.Inode()) &&
		t.FindSession(editsession.Beneath(linked.Inode().GetFileId()), func(own *Session) bool { return own.base.HasMember(uid) }) != nil
}

// IsOpenDatabase reports whether key is a journal or lock file, or a file whose journal or database lock is being edited.
func (t *Table) IsOpenDatabase(key namespace.Key) bool {
	return namespace.IsJournalName(key.Name) || t.config.Patterns.IsLockFile(key.Name) ||
		slices.ContainsFunc(append(namespace.ListJournalNames(key.Name), t.config.Patterns.ListDatabaseLocks(key.Name)...), func(name string) bool {
			return t.GetSession(namespace.Key{DirectoryID: key.DirectoryID, Name: name}) != nil
		})
}

// ExtendsEditedName reports whether key is a name such as "plan.c~" beside a document that is being edited.
func (t *Table) ExtendsEditedName(key namespace.Key) bool {
	return slices.ContainsFunc(namepattern.ListExtendedNames(key.Name), func(name string) bool {
		return t.GetSession(namespace.Key{DirectoryID: key.DirectoryID, Name: name}) != nil
	})
}

// HasNewFile reports whether a removed document has an unsaved file under its name, or one that is expected to replace it.
func (t *Table) HasNewFile(removed *Session) bool {
	return t.tree.GetLiveInode(removed.base.Key) != nil || t.IsMidSave(removed)
}

// IsCompanionOfBranch reports whether used is on a companion of a document that has lost its lease. A save of that
// document uses the companion only briefly, and a refusal would fail the save of the office that has the lease.
func (t *Table) IsCompanionOfBranch(used *Session) bool {
	document := t.FindDocumentSession(used.base.Key)
	if !used.base.IsCompanion() || document == nil {
		return false
	}
	t.UpdateLoss(document)
	return document.base.IsBranch()
}

// IsOvertakenBranch reports whether edited is a branch whose name has another head: the hub has rejected its save, or will.
func (t *Table) IsOvertakenBranch(edited *Session) bool {
	t.UpdateLoss(edited)
	head := t.catalog.Get(edited.base.Key)
	return edited.base.IsBranch() && head.GetPosition() >= edited.base.Head.GetPosition() && !t.IsDescendedFrom(edited, head)
}

// HasLostDocument reports whether edited is a branch that is overtaken, or whose name the office no longer leases.
func (t *Table) HasLostDocument(edited *Session) bool {
	return t.IsOvertakenBranch(edited) || edited.base.IsBranch() && t.leaseTable.Get(edited.base.Key) == nil
}

// FindSessionAtPath returns the edit session of a document that a user opened by path and still has open, or nil.
func (t *Table) FindSessionAtPath(uid uint32, path string) *Session {
	return t.FindSession(editsession.AtPath(path), func(other *Session) bool { return other.base.IsOpenBy(uid) && other.base.Head.GetInode() != nil })
}

// FindLastDocument returns the last file that a session's name has held.
func (t *Table) FindLastDocument(session *Session) nodes.View {
	for _, record := range slices.Backward(t.log.GetQueue(session.base.Key)) {
		if !record.IsDeletion() {
			return nodes.View{Inode: record.Mutation.GetInode(), PendingDraft: record.Draft, VersionID: record.Mutation.GetVersionId(),
				Entry: session.base.Head, IsUncommitted: true}
		}
	}
	head := session.base.Head
	return nodes.View{
		Inode: head.GetInode(), VersionID: head.GetVersionId(), Entry: head,
		IsRejected: session.base.IsHeadRejected(),
	}
}

// IsDocumentMissing reports whether the session has renamed away or deleted its name, and not yet replaced it.
func (t *Table) IsDocumentMissing(session *Session) bool {
	last := t.log.GetLast(session.base.Key)
	return last != nil && last.IsDeletion() && !last.Group().IsSealed
}

// IsUnpublishedTemporary reports whether key has a temporary file that has not begun to commit.
func (t *Table) IsUnpublishedTemporary(key namespace.Key) bool {
	if session := t.GetSession(key); session != nil {
		return session.base.IsTemporary()
	}
	last := t.log.GetLast(key)
	return last != nil && last.IsTemporary && !last.Group().IsSealed
}

// FindDocumentSession returns the edit session of the document that key is a companion of, or nil.
func (t *Table) FindDocumentSession(key namespace.Key) *Session {
	return t.FindSession(editsession.WithCompanion(key), nil)
}

// IsDescendedFrom reports whether entry is the session's base or one of its own versions.
func (t *Table) IsDescendedFrom(session *Session, entry *api.Entry) bool {
	return session.base.Head.GetVersionId() == entry.GetVersionId() || t.tree.IsUncommittedVersion(session.base.Key, entry.GetVersionId())
}

// ListLocalNames returns the sorted names of a directory that have an edit session or uncommitted records.
func (t *Table) ListLocalNames(directoryID string) []string {
	names := slices.Collect(t.log.AllNames(directoryID))
	for edited := range t.SelectSessions(editsession.InDirectory(directoryID)) {
		names = append(names, edited.base.Key.Name)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// ListCompanionKeys returns the names that the owner files and backups of document can have.
func (t *Table) ListCompanionKeys(document namespace.Key) []namespace.Key {
	var keys []namespace.Key
	for _, name := range t.config.Patterns.ListCompanions(document.Name) {
		keys = append(keys, namespace.Key{DirectoryID: document.DirectoryID, Name: name})
	}
	return keys
}

// FindRejectedSessionBeneath returns an edit session that shows its rejected save in place of the hub's version, or nil.
func (t *Table) FindRejectedSessionBeneath(directoryID string) *Session {
	return t.FindSession(editsession.Beneath(directoryID), func(edited *Session) bool {
		committed := t.catalog.Get(edited.base.Key)
		return edited.base.IsBranch() && edited.base.HasSaved && committed.GetInode() != nil && edited.base.Head.GetVersionId() != committed.GetVersionId()
	})
}
