package vfs

// A save must not fail because its backup has no lease. The guess that a name is a backup only admits the call: it is not
// recorded, and the name is a document like any other, whose lease is acquired at the commit. If another office contests
// the name then, its file becomes a conflict copy, and a name pattern only chooses between a listed and a visible one.

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/savehint"
)

// mayChangeAsBackup reports whether op may change name, whose lease is out of reach, as the backup of a document.
func (fs *FileSystem) mayChangeAsBackup(op *operation, name *lockedName) bool {
	if edited := fs.getSession(name.key); edited != nil && (edited.Fence != 0 || !edited.HasMember(op.UID)) {
		return false
	}
	if !fs.mayBeBackup(name.key) || fs.isProvisional(name.key) && fs.getLiveInode(name.key) == nil {
		return false
	}
	switch name.intent {
	case intentChange:
		return fs.isBackupName(op, name.key)
	case intentPlaceFile:
		return fs.isRenameToBackup(op, name)
	case intentOpen: // the handle must not show a version that may be outdated, nor begin the edit of another document
		isEmptied := op.truncatesFile && slices.ContainsFunc(fs.listOwnDocuments(op, name.key), func(document namespace.Key) bool {
			return fs.config.Patterns.IsBackup(name.key.Name, document.Name)
		})
		return isEmptied || fs.getLiveInode(name.key) == nil && fs.isBackupName(op, name.key)
	}
	return false
}

// mayBeBackup reports whether key can commit apart from the other files of its stem.
func (fs *FileSystem) mayBeBackup(key namespace.Key) bool {
	return !fs.isInSet(key) && !fs.isDependentMember(key) && !namespace.IsJournalName(key.Name)
}

// isRenameToBackup reports whether op renames a document, or an older backup of it, to destination.
// The editor of a document may give its backup any name.
func (fs *FileSystem) isRenameToBackup(op *operation, destination *lockedName) bool {
	source := destination.source
	if fs.config.Patterns.IsTemporary(source.Name) || fs.isUnpublishedTemporary(source) {
		return false
	}
	if edited := fs.getSession(source); edited != nil && fs.mayBackUp(op, edited, destination.key) && edited.head.GetInode() != nil {
		return true
	}
	documents := fs.listOwnDocuments(op, destination.key)
	return slices.Contains(documents, source) ||
		len(documents) > 0 && fs.catalog.Get(source).GetInode() != nil && fs.isBackupName(op, source)
}

func (fs *FileSystem) isBackupName(op *operation, key namespace.Key) bool {
	return len(fs.listOwnDocuments(op, key)) > 0
}

// listOwnDocuments returns the documents of which key may be the backup: those that the client of op edits in or above its
// directory and whose stem it contains, and the leased files whose name it extends.
func (fs *FileSystem) listOwnDocuments(op *operation, key namespace.Key) (documents []namespace.Key) {
	directoryIDs := []string{namespace.RootID}
	if directory := fs.directoryNodes[key.DirectoryID]; directory != nil {
		directoryIDs = append(directoryIDs, directory.listAncestorIDs()...)
	}
	for _, directoryID := range directoryIDs {
		for edited := range fs.sessions.Select(editsession.EditedBy(directoryID, op.UID)) {
			if edited.Key != key && savehint.ContainsStem(key.Name, edited.Key.Name) && fs.mayBackUp(op, edited, key) {
				documents = append(documents, edited.Key)
			}
		}
	}
	for _, name := range savehint.ListExtendedNames(key.Name) {
		document := namespace.Key{DirectoryID: key.DirectoryID, Name: name}
		if fs.isLeaseValid(document) && fs.catalog.Get(document).GetInode().GetKind() == api.Kind_KIND_FILE {
			documents = append(documents, document)
		}
	}
	return documents
}

// mayBackUp reports whether the client of op edits a document, and may keep its previous version at backup. A file that it has only
// created or overwritten may be the new version of backup instead, so that needs a name such as backups have.
func (fs *FileSystem) mayBackUp(op *operation, edited *editSession, backup namespace.Key) bool {
	member, isMember := edited.FindMember(op.UID)
	isEditor := member.IsEditor && !edited.hasOnlyNewFile() // IsEditor is also set for the creator of a file
	if !isMember || edited.IsAuxiliary() || !isEditor && !fs.config.Patterns.IsBackup(backup.Name, edited.Key.Name) {
		return false
	}
	// A failover loses the clients of an edit session.
	return edited.hasWriterOf(op.Client) || edited.editor == op.Client || member.Phase == editsession.Recovered ||
		slices.ContainsFunc(fs.hints.ListTemporaries(edited.Key.DirectoryID, op.UID), func(temporary *savehint.Temporary) bool {
			return temporary.Client == uint64(op.Client) && temporary.MayReplace(edited.Key)
		})
}

// isUnleasedBesideDocument reports whether record was made without a lease, in a file set whose document has kept its own.
// Offices that are connected can change the two names independently, so a collision of record does not affect the set.
func (fs *FileSystem) isUnleasedBesideDocument(record *oplog.Record) bool {
	id, isMember := record.SetID()
	if !isMember || !fs.isSeparable(record) || fs.fileSets.GetBranch(id) != nil || fs.isEditedAcrossLoss(id) {
		return false
	}
	return slices.ContainsFunc(fs.listSetSessions(id), func(edited *editSession) bool {
		return edited.Lease == editsession.Leased && !edited.hasOnlyNewFile()
	}) || slices.ContainsFunc(fs.log.ListRecentRecords(id, maxRecordedMembers), func(other *oplog.Record) bool {
		return fs.isLeased(other.Mutation) && other.Mutation.GetBaseVersionId() != ""
	})
}

// isSeparable reports whether record was made without a lease, and the hub may reject it apart from its commit group.
func (fs *FileSystem) isSeparable(record *oplog.Record) bool {
	mutation := record.Mutation
	return mutation.GetFence() == 0 && mutation.GetMode() != api.Mutation_RECOVERY && !isDirectory(mutation.GetInode()) && fs.mayBeBackup(record.Key())
}

// isLeased reports whether mutation has the office's present fence of its name, and is on no branch.
func (fs *FileSystem) isLeased(mutation *api.Mutation) bool {
	fence := mutation.GetFence()
	return mutation.GetMode() == api.Mutation_NORMAL && fence != 0 && fence == fs.leases.GetFence(namespace.DecodeKey(mutation.GetKey()))
}

// demoteContestedNames treats a name as a companion if it was changed without a lease beside a leased document, and another
// office has it or has changed it. The hub would otherwise reject the document's change. The name's last file becomes a conflict copy.
func (fs *FileSystem) demoteContestedNames(records []*oplog.Record, mutations []*api.Mutation) {
	indexes, isSaved := map[namespace.Key][]int{}, map[namespace.Key]bool{}
	for index, record := range records {
		key := record.Key()
		indexes[key] = append(indexes[key], index)
		isSaved[key] = !record.IsDeletion() && fs.isLeased(record.Mutation) && (isSaved[key] || record.Mutation.GetIsSave())
	}
	for index, first := range records {
		key, ofName := first.Key(), indexes[first.Key()]
		last := mutations[ofName[len(ofName)-1]]
		if index != ofName[0] || last.GetCompanion() || slices.ContainsFunc(ofName, func(index int) bool { return !fs.isSeparable(records[index]) }) {
			continue
		}
		isContested := !fs.isLeased(mutations[index]) || fs.catalog.Get(key).GetVersionId() != first.Mutation.GetBaseVersionId()
		if !isContested || !fs.endangersLeasedChange(first, records, isSaved) {
			continue
		}
		isKnownBackup := savehint.HasBackupSuffix(key.Name) && slices.ContainsFunc(last.GetMoves(), func(move *api.Move) bool {
			document := namespace.DecodeKey(move.GetKey())
			return move.GetIsArrival() && isSaved[document] && fs.config.Patterns.IsBackup(key.Name, document.Name)
		})
		for _, index := range ofName {
			mutations[index].Companion, mutations[index].MayBeDocument = true, !isKnownBackup
		}
	}
}

// endangersLeasedChange reports whether a rejection of unleased, the first of records with its name, would needlessly reject a leased
// document. A member stays with its file set if the hub checks that, and a mere rename to a new name may be discarded.
func (fs *FileSystem) endangersLeasedChange(unleased *oplog.Record, records []*oplog.Record, isSaved map[namespace.Key]bool) bool {
	id, _ := unleased.SetID()
	if slices.ContainsFunc(unleased.Group().ListSetRecords(id), func(other *oplog.Record) bool { return other.Key() != unleased.Key() }) &&
		(fs.fileSets.GetBranch(id) != nil || fs.isEditedAcrossLoss(id)) {
		return false
	}
	return fs.isUnleasedBesideDocument(unleased) || slices.ContainsFunc(records, func(other *oplog.Record) bool {
		return isSaved[other.Key()] || unleased.Mutation.GetBaseVersionId() != "" && fs.isLeased(other.Mutation)
	})
}
