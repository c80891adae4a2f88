package vfs

import (
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/edge/oplog"
)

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
