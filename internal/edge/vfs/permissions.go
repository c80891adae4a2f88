package vfs

import (
	"slices"
	"strings"
	"time"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/oplog"
)

// inheritOnCreate sets the permissions of a new file, which may take the place of a document that a save has just moved away.
func (fs *FileSystem) inheritOnCreate(op *operation, inode *api.Inode, name *lockedName) {
	directory := fs.getCurrentInode(name.directory)
	access.Inherit(inode, directory)
	if session := fs.getSession(name.key); session != nil && session.HasMember(op.UID) && access.HaveEqualPermissions(session.replacedDirectory, directory) {
		access.KeepSavedDocumentACL(inode, session.replaced, directory)
	} else if session != nil {
		access.KeepDocumentACL(inode, session.replaced, directory)
	}
	access.KeepDocumentACL(inode, fs.findRemovedPermissions(op.UID, name.key), directory)
	// A journal, a backup or an undo file outlasts the edit, and its ACL would not follow the document's.
	if !namespace.IsJournalName(name.key.Name) && !strings.HasSuffix(name.key.Name, "~") {
		for _, document := range namespace.ListSwapDocumentKeys(name.key) {
			access.KeepDocumentACL(inode, fs.getView(document).inode, directory)
		}
	}
	if op.IsRemote {
		access.KeepDocumentMode(inode, fs.findReplacedDocument(op.UID, name))
	}
}

// findReplacedDocument returns the document that a save has taken from name, or nil. No save changes its directory's ACL in between.
func (fs *FileSystem) findReplacedDocument(uid uint32, name *lockedName) *api.Inode {
	if removed := fs.findRemovedPermissions(uid, name.key); removed != nil {
		return removed
	}
	session := fs.getSession(name.key)
	if session == nil || session.replacedDirectory != nil && !access.HaveEqualPermissions(session.replacedDirectory, fs.getCurrentInode(name.directory)) {
		return nil
	}
	return session.replaced
}

// selectRemovedPermissions returns the api.Entry.removed_permissions for the removal of the file at name. Nothing bounds the time
// until a save creates its document again, or ties that to one filer. A user who may not edit the file is not saving it.
func (fs *FileSystem) selectRemovedPermissions(op *operation, name *lockedName) *api.Inode {
	file, session := fs.getView(name.key).inode, fs.getSession(name.key)
	if file.GetKind() != api.Kind_KIND_FILE || session.IsAuxiliary() || fs.config.Patterns.IsTemporary(name.key.Name) {
		return nil
	}
	isRestricted := op.IsRemote && access.HasRestrictingMode(file) || access.HasRestrictingACL(file, fs.getCurrentInode(name.directory))
	if !isRestricted || op.LacksEditRights {
		return nil
	}
	return access.ExtractPermissions(file)
}

// mayReplaceBackup reports whether a rename may move a document onto its previous backup in another directory.
// The client's own new file ends a save instead, unless it moves into a subdirectory.
func (fs *FileSystem) mayReplaceBackup(op *operation, source, destination *lockedName) bool {
	return source.key.Name == destination.key.Name &&
		(source.directory.id == filesystem.RootNode || slices.Contains(destination.directory.listAncestors(), source.directory) || !fs.isOwnNewFile(op, source))
}

// findRemovedPermissions returns nil unless the last change of key is a removal by uid that has api.Entry.removed_permissions.
func (fs *FileSystem) findRemovedPermissions(uid uint32, key namespace.Key) *api.Inode {
	entry := fs.getView(key).entry
	user, permissions := entry.GetUser(), entry.GetRemovedPermissions()
	if last := fs.log.GetLast(key); last != nil {
		user, permissions = last.Mutation.GetUser(), last.Mutation.GetRemovedPermissions()
	}
	if user.GetUid() != uid {
		return nil
	}
	return permissions
}

// keepReplacedACL follows a change of the ACL in inode, which is that of changed. Samba stores the inherited ACL of a file
// that it has created, which must not lift what inheritOnCreate has taken from the replaced document.
func (fs *FileSystem) keepReplacedACL(changed *node, inode *api.Inode) {
	switch {
	case changed.replacedDocument == nil || !slices.ContainsFunc(changed.writers, func(writer *handle) bool { return writer.isCreator }):
	case access.HaveEquivalentACLs(changed.inode, changed.replacedDocument):
		access.KeepSavedDocumentACL(inode, changed.replacedDocument, fs.getCurrentInode(changed.parent))
	default:
		access.KeepDocumentACL(inode, changed.replacedDocument, fs.getCurrentInode(changed.parent))
	}
}

// inheritOnRename sets the permissions of a file that leaves the name of from, in the directory source, for that of to.
// isNew is the result of isOwnNewFile.
func (fs *FileSystem) inheritOnRename(op *operation, inode *api.Inode, from, to *editSession, source *node, isTemporary, isNew bool, explicit access.Explicit) {
	document, isOwnFile := to.replaced, inode.GetUid() == op.UID || fs.config.Patterns.IsTemporary(from.Key.Name) && isWrittenBy(inode, op)
	if removed := fs.findRemovedPermissions(op.UID, to.Key); document == nil && isOwnFile && removed.GetFileId() != inode.GetFileId() {
		document, isTemporary = removed, false // the file may be unrelated, so it admits no further user
	}
	switch {
	case document.GetKind() != api.Kind_KIND_FILE:
	case isTemporary:
		inode.BirthTime = document.GetBirthTime()
		access.InheritFromDocument(inode, document, fs.getCurrentInode(source), explicit)
	default:
		isSaved := inode.GetUid() == op.UID && inode.GetOrigin() == nil && (isNew || fs.config.Patterns.IsBackup(from.Key.Name, to.Key.Name))
		if isSaved && to.replaced != nil && from.Key.DirectoryID == to.Key.DirectoryID {
			access.KeepSavedDocumentACL(inode, document, fs.getCurrentInode(source))
		} else {
			access.KeepDocumentACL(inode, document, fs.getCurrentInode(source))
		}
		if op.IsRemote && inode.GetUid() == op.UID && !explicit.Mode {
			access.KeepDocumentMode(inode, document)
		} else if mode := inode.GetMode(); op.IsRemote && inode.GetUid() != op.UID && isWrittenBy(inode, op) {
			// The save has reused a colleague's leftover file, whose owner the document's mode must not admit.
			if access.KeepDocumentMode(inode, document); inode.GetMode() != mode {
				inode.Uid = document.GetUid()
			}
		}
	}
}

// isWrittenBy reports whether the user of op has made the last save of file and may read it, and so has its contents anyway.
func isWrittenBy(file *api.Inode, op *operation) bool {
	return file.GetAuthor().GetUid() == op.UID && access.Allows(file, access.User{UID: op.UID, GID: op.GID, Groups: []uint32{}}, access.Read)
}

// getCurrentInode includes a change from another office that no lookup has brought into the node yet.
func (fs *FileSystem) getCurrentInode(directory *node) *api.Inode {
	if current := fs.getView(directory.key).inode; current.GetFileId() == directory.inode.GetFileId() {
		return current
	}
	return directory.inode
}

// markPermissionChanges runs before records enter the log.
func (fs *FileSystem) markPermissionChanges(records []*oplog.Record) {
	for _, record := range records {
		mutation, previous := record.Mutation, fs.getView(record.Key()).inode
		if session := fs.getSession(record.Key()); previous == nil && session != nil {
			previous = session.replaced
		}
		if session := fs.getSession(record.Key()); session != nil {
			for _, directory := range session.rejectedRestrictions {
				record.KeepRestriction(directory)
			}
			mutation = record.Mutation
		}
		mutation.HasExactPermissions = true
		mutation.ChangesPermissions = previous != nil && previous.GetKind() == mutation.GetInode().GetKind() &&
			mutation.GetMode() != api.Mutation_RECOVERY && !access.HaveEqualPermissions(previous, mutation.GetInode())
		mutation.IsRestriction = mutation.GetChangesPermissions() && previous.GetFileId() == mutation.GetInode().GetFileId() &&
			!access.IsWithin(previous, mutation.GetInode())
		if creation := fs.log.GetNewDirectory(previous.GetFileId()); creation != nil && mutation.GetChangesPermissions() {
			mutation.CreationVersionId = creation.Mutation.GetVersionId()
		}
		if mutation.GetChangesPermissions() && !mutation.GetIsRestriction() && isDirectory(previous) &&
			access.WidensSearch([]*api.Inode{previous}, []*api.Inode{mutation.GetInode()}) {
			record.RevokingDirectoryIDs = fs.listRevokingDirectories(previous.GetFileId())
			mutation.MustNotWiden = fs.findRejectedSessionBeneath(previous.GetFileId()) != nil
		}
		// A mere restriction exposes nothing, so those of a whole tree need not wait for each other.
		if mutation.GetInode() != nil && (!mutation.GetIsRestriction() || mutation.GetIsSave()) {
			record.RestrictedAncestorIDs = fs.listRestrictedAncestors(record.Key().DirectoryID)
		}
	}
}

// listRestrictedAncestors returns the directories above directoryID, the root included, that have an uncommitted restriction.
func (fs *FileSystem) listRestrictedAncestors(directoryID string) (ancestorIDs []string) {
	for _, directory := range fs.directoryNodes[directoryID].listAncestors() {
		if fs.log.HasRestriction(directory.key.DirectoryID) {
			ancestorIDs = append(ancestorIDs, directory.key.DirectoryID)
		}
	}
	return ancestorIDs
}

// listAncestorInodes returns the present inodes of directory and of those above it.
func (fs *FileSystem) listAncestorInodes(directory *node) (inodes []*api.Inode) {
	for _, ancestor := range directory.listAncestors() {
		inodes = append(inodes, fs.getCurrentInode(ancestor))
	}
	return inodes
}

// restrictsEarlierVersions reports whether the hub needs inside, the records in the unsent directory at name, to limit the
// earlier versions of a file that was moved there. The file or the directory then excludes a user, and the move was no save.
func (fs *FileSystem) restrictsEarlierVersions(name *lockedName, inside []*oplog.Record) bool {
	limits := append(fs.listAncestorInodes(name.directory), fs.getView(name.key).inode)
	for _, record := range inside {
		if record.Mutation.GetIsRestriction() && record.Mutation.GetInode().GetOrigin() != nil {
			return true
		}
		for _, move := range record.Mutation.GetMoves() {
			source, departure := record.FindDeparture(move)
			isExchange := departure.GetTemporaryDirectoryId() != "" && slices.ContainsFunc(fs.log.GetQueue(source), func(later *oplog.Record) bool {
				return later.Mutation.GetInode().GetSourceDirectoryId() == departure.GetTemporaryDirectoryId()
			})
			isSave := departure.GetIsBackup() || isExchange && time.Duration(fs.readWallTime()-record.Mutation.GetSaveTime()) <= access.MaxDiscardDelay
			if departure != nil && !isSave && access.WidensSearch(limits, fs.listAncestorInodes(fs.directoryNodes[source.DirectoryID])) {
				return true
			}
		}
	}
	return false
}
