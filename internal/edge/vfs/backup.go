package vfs

// A save must not fail because its backup has no lease. The call proceeds, and the backup commits as a companion: it is applied
// if nobody contests its name, and otherwise kept as a copy. A wrong guess therefore replaces no other office's work.

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/savehint"
)

// mayChangeAsBackup reports whether op may change name, whose lease is out of reach, as the backup of a document.
func (fs *FileSystem) mayChangeAsBackup(op *operation, name *lockedName) bool {
	if fs.getSession(name.key) != nil || !fs.mayBeBackup(name.key) || fs.isProvisional(name.key) && fs.getLiveInode(name.key) == nil {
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

// demoteContestedBackups treats a name as a companion if another office has it or has changed it, and mutations only move
// the previous version of a document there before they save that document. The hub would otherwise reject the save.
func (fs *FileSystem) demoteContestedBackups(mutations []*api.Mutation) {
	for index, placement := range mutations {
		arrival := slices.IndexFunc(placement.GetMoves(), (*api.Move).GetIsArrival)
		if arrival < 0 || placement.GetCompanion() || placement.GetInode() == nil {
			continue
		}
		key, document := namespace.DecodeKey(placement.GetKey()), namespace.DecodeKey(placement.GetMoves()[arrival].GetKey())
		isSaved := slices.ContainsFunc(mutations[index+1:], func(later *api.Mutation) bool {
			return namespace.DecodeKey(later.GetKey()) == document && later.GetIsSave() && later.GetFence() != 0 && later.GetFence() == fs.leases.GetFence(document)
		})
		ofName := slices.DeleteFunc(slices.Clone(mutations), func(other *api.Mutation) bool { return namespace.DecodeKey(other.GetKey()) != key })
		head := fs.catalog.Get(key)
		isContested := placement.GetFence() == 0 || head.GetInode() != nil && head.GetVersionId() != ofName[0].GetBaseVersionId()
		isOwnWork := func(mutation *api.Mutation) bool { return mutation.GetIsSave() && !mutation.GetCompanion() }
		if isSaved && isContested && fs.mayBeBackup(key) && !fs.config.Patterns.IsTemporary(key.Name) && !slices.ContainsFunc(ofName, isOwnWork) {
			for _, mutation := range ofName {
				mutation.Companion, mutation.MayBeDocument = true, true
			}
		}
	}
}

// markDoubtfulBackups gives a contested backup a visible copy unless a known pattern matches its name.
// A user who files a document under another name and starts a new one makes the calls of a save.
func (fs *FileSystem) markDoubtfulBackups(mutations []*api.Mutation) {
	for _, mutation := range mutations {
		name, patterns := namespace.DecodeKey(mutation.GetKey()).Name, fs.config.Patterns
		isDoubtful := !patterns.IsTemporary(name) && !slices.ContainsFunc(mutation.GetMoves(), func(move *api.Move) bool {
			source := namespace.DecodeKey(move.GetKey()).Name
			return slices.Contains(patterns.ListCompanions(source), name) || savehint.HasBackupSuffix(name) && patterns.IsBackup(name, source)
		})
		mutation.MayBeDocument = mutation.GetMayBeDocument() || mutation.GetCompanion() && mutation.GetInode().GetBackup() && isDoubtful
	}
}
