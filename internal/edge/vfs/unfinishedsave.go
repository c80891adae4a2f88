package vfs

// A failover undoes the removal of a document only if the other calls of a save are by the same client, or name that
// document. Unrelated calls, such as mv beside an editor, may delay the removal's publication, and never undo it.

import (
	"slices"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/savehint"
)

// maxOpeners bounds removalEvidence.openers.
const maxOpeners = 16

// removalEvidence says which client has made which step of a possible save.
type removalEvidence struct {
	openers            []filesystem.ClientID // of the latest write handles that do more than append, and of saves by rename
	remover            filesystem.ClientID
	isRemovedByOpener  bool
	isRecreatedByOther bool            // a call for which continuesRemoval is false has created a file under the free name
	isMovedAway        bool            // to a directory that is no part of a save
	isBackupOfSave     bool            // the remover has loaded or written the document, or nothing else explains its calls
	ownReplacements    []namespace.Key // those of Replacements that continue the remover's own calls
}

func (s *editSession) noteOpener(client filesystem.ClientID) {
	if !slices.Contains(s.openers, client) {
		s.openers = append(s.openers[max(0, len(s.openers)+1-maxOpeners):], client)
	}
}

// noteRemover follows the prediction of the Replacements of a name that op has removed.
func (fs *FileSystem) noteRemover(op *operation, removed *editSession) {
	isOpener := slices.Contains(removed.openers, op.Client) && !fs.config.Patterns.IsLockFile(removed.Key.Name) // its deletion is an unlock
	removed.remover, removed.isRemovedByOpener = op.Client, isOpener
	removed.isBackupOfSave = false
	if removed.isRecreatedByOther && !fs.isDocumentMissing(removed) { // otherwise op removes only the unsaved file
		removed.isRecreatedByOther = false
		fs.storeSession(removed)
	}
	if directory := fs.directoryNodes[removed.Key.DirectoryID]; directory != nil && removed.backup.Name != "" {
		_, record := fs.findKnowledge(listKnowledgeKeys(op.UID, directory, removed.Key.Name))
		removed.isBackupOfSave = record.HasLoaded(uint64(op.Client)) || record.HasClient(uint64(op.Client)) ||
			!savehint.IsRotatedName(removed.backup.Name, removed.Key.Name) && !fs.isEditingOtherDocument(op.UID, removed)
	}
	removed.ownReplacements = slices.DeleteFunc(slices.Clone(removed.Replacements), func(key namespace.Key) bool {
		temporary := fs.hints.GetTemporary(key)
		if temporary == nil || key == removed.backup {
			return !isOpener
		}
		// A client that has reconnected after a failover has a new ID.
		isReconnected := temporary.Client == savehint.FormerClient && op.IsRemote
		return !isReconnected && !removed.isOwnReplacement(temporary)
	})
}

// isEditingOtherDocument reports whether a new temporary file of uid beside removed may belong to another document.
func (fs *FileSystem) isEditingOtherDocument(uid uint32, removed *editSession) bool {
	companions := fs.config.Patterns.ListCompanions(removed.Key.Name)
	return fs.sessions.Find(editsession.EditedBy(removed.Key.DirectoryID, uid), func(edited *editSession) bool {
		return edited != removed && edited.Key != removed.backup && !slices.Contains(companions, edited.Key.Name)
	}) != nil
}

// isOwnReplacement reports whether temporary continues the calls of the document's remover. An editor or a script may have
// another process write it, but then only its name can tell.
func (s *editSession) isOwnReplacement(temporary *savehint.Temporary) bool {
	if temporary.Client != uint64(s.remover) {
		return s.isRemovedByOpener && savehint.IsNamedAfter(temporary.Name, s.Key.Name) ||
			s.backup.Name != "" && slices.Contains(savehint.ListExtendedNames(temporary.Name), s.Key.Name)
	}
	return (s.isRemovedByOpener || s.backup.Name != "") && !savehint.IsNamedAfterOther(temporary.Name, s.Key.Name)
}

// noteLateReplacement follows the creation of a temporary file at key. A save may first delete its document, or move it to the backup.
func (fs *FileSystem) noteLateReplacement(op *operation, key namespace.Key) {
	for _, removed := range fs.sessions.List(editsession.EditedBy(key.DirectoryID, op.UID)) {
		if removed.Key != key && removed.mayBeRecreated && removed.removal != removalFinished && fs.isDocumentMissing(removed) && fs.getLiveInode(removed.Key) == nil &&
			(removed.backup.Name == "" || fs.getLiveInode(removed.backup) != nil) &&
			(removed.isRemovedByOpener || removed.isBackupOfSave || savehint.IsNamedAfter(key.Name, removed.Key.Name)) &&
			!slices.Contains(removed.Replacements, key) && removed.isOwnReplacement(fs.hints.GetTemporary(key)) {
			removed.Replacements, removed.ownReplacements = append(slices.Clone(removed.Replacements), key), append(removed.ownReplacements, key)
			fs.sessions.Put(&removed.Session, removed)
			fs.storeSession(removed)
		}
	}
}

// hasUnfinishedSave reports whether the last removal of the document is a step of a save that its client may still finish.
func (s *editSession) hasUnfinishedSave() bool {
	return s.removal != removalFinished && slices.ContainsFunc(s.ownReplacements, func(key namespace.Key) bool { return slices.Contains(s.Replacements, key) })
}

// continuesRemoval reports whether op can be a step of a save that began with the last removal of the document.
func (s *editSession) continuesRemoval(op *operation) bool {
	isReconnected := s.remover == 0 && op.IsRemote // a failover loses remover
	return !s.isRecreatedByOther && !s.isMovedAway && (s.remover == op.Client || isReconnected || s.hasUnfinishedSave())
}
