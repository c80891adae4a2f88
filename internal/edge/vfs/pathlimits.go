package vfs

import (
	"cmp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/oplog"
)

// markPathLimits notes which directories keep users from each save. The restore of a backup may undo their restrictions before the commit.
// A change of a directory gets only the feed position.
func (fs *FileSystem) markPathLimits(records []*oplog.Record) {
	for _, record := range records {
		mutation, shard := record.Mutation, fs.getShard(record.Key().DirectoryID)
		if isDirectory(mutation.GetInode()) && !record.IsNewDirectory() {
			mutation.PathLimits = &api.PathLimits{FeedPosition: shard.Cursor}
			if mutation.GetChangesPermissions() && shard.restoredCursor != 0 && shard.Cursor >= shard.restoredCursor {
				fs.removeSessionPathLimit(fs.getView(record.Key()).inode)
			}
		}
		if mutation.GetInode().GetKind() != api.Kind_KIND_FILE || mutation.GetPathLimits() != nil {
			continue
		}
		edited := fs.getSession(record.Key())
		if edited == nil {
			mutation.PathLimits = newPathLimits(shard.Cursor, fs.listAncestorInodes(fs.directoryNodes[record.Key().DirectoryID]))
			continue
		}
		setsPermissions := mutation.GetChangesPermissions() && !mutation.GetIsSave() && len(mutation.GetMoves()) == 0
		if edited.pathLimits != nil && setsPermissions && shard.Cursor >= shard.restoredCursor {
			edited.pathLimits = nil
			fs.storeSession(edited)
		}
		ancestors, _ := fs.listSessionAncestors(edited)
		mutation.PathLimits = newPathLimits(cmp.Or(edited.pathLimits.GetFeedPosition(), shard.Cursor), append(ancestors, edited.pathLimits.GetDirectories()...))
	}
}

// newPathLimits returns nil if none of directories excludes a user.
func newPathLimits(feedPosition uint64, directories []*api.Inode) *api.PathLimits {
	var limits []*api.Inode
	for _, directory := range directories {
		if len(limits) < access.MaxPathLimits {
			limits = access.AppendDirectoryLimit(limits, directory)
		}
	}
	if limits == nil {
		return nil
	}
	return &api.PathLimits{Directories: limits, FeedPosition: feedPosition}
}

// listSessionAncestors returns the directories above edited. After a takeover they have no nodes, and the catalog may lack some.
func (fs *FileSystem) listSessionAncestors(edited *editSession) (ancestors []*api.Inode, isComplete bool) {
	if directory := fs.directoryNodes[edited.Key.DirectoryID]; directory != nil {
		return fs.listAncestorInodes(directory), true
	}
	names, directoryIDs := strings.Split(edited.Path, "/"), append(slices.Clone(edited.AncestorIDs), namespace.RootID)
	for depth := range min(len(names)-1, len(edited.AncestorIDs)) {
		if inode := fs.getView(namespace.NewKey(directoryIDs[depth+1], names[len(names)-2-depth])).inode; inode.GetFileId() == directoryIDs[depth] {
			ancestors = append(ancestors, inode)
		}
	}
	return ancestors, len(ancestors) == len(edited.AncestorIDs)
}

// recordSessionPathLimits precedes the first reset of a catalog by a restored hub. An open file goes on saving contents
// from before the restore, so its edit session keeps the limits of that time. An unknown directory admits only the editor.
func (fs *FileSystem) recordSessionPathLimits() {
	for _, edited := range fs.sessions.List(editsession.All()) {
		ancestors, isComplete := fs.listSessionAncestors(edited)
		if !isComplete && edited.pathLimits == nil {
			ancestors = append(ancestors, &api.Inode{Kind: api.Kind_KIND_DIRECTORY, Uid: edited.user.GetUid(), Mode: 0o700})
		}
		position := cmp.Or(edited.pathLimits.GetFeedPosition(), fs.getShard(edited.Key.DirectoryID).Cursor, 1)
		limits := cmp.Or(newPathLimits(position, slices.Concat(edited.pathLimits.GetDirectories(), ancestors)), &api.PathLimits{FeedPosition: position})
		if !proto.Equal(limits, edited.pathLimits) {
			edited.pathLimits = limits
			fs.storeSessionRecord(edited.Key)
		}
	}
}

// removeSessionPathLimit precedes a user's change of the permissions of directory, which the edit sessions beneath it then follow.
func (fs *FileSystem) removeSessionPathLimit(directory *api.Inode) {
	for _, removed := range access.AppendDirectoryLimit(nil, directory) {
		for _, edited := range fs.sessions.List(editsession.All()) {
			if edited.pathLimits != nil && slices.Contains(edited.AncestorIDs, directory.GetFileId()) {
				edited.pathLimits.Directories = slices.DeleteFunc(edited.pathLimits.Directories, func(limit *api.Inode) bool { return access.HaveEqualPermissions(limit, removed) })
				fs.storeSessionRecord(edited.Key)
			}
		}
	}
}

// findPathLimits returns the limits of the directories above a set, which may have had no nodes since a takeover.
func (e editedSets) findPathLimits(id namespace.SetID) *api.PathLimits {
	fs, document := e.fs, e.documentDirectories[id.DirectoryID]
	directories := slices.Concat(fs.listAncestorInodes(fs.directoryNodes[id.DirectoryID]), document.ancestors, fs.listEditLimits(id), document.limits)
	return newPathLimits(fs.getShard(id.DirectoryID).Cursor, directories)
}

// listEditLimits returns the directories in the path limits of the edit sessions and recent records of a set.
func (fs *FileSystem) listEditLimits(id namespace.SetID) (directories []*api.Inode) {
	for _, edited := range fs.listSetSessions(id) {
		directories = append(directories, edited.pathLimits.GetDirectories()...)
	}
	for _, record := range fs.log.ListRecentRecords(id, maxRecordedMembers) {
		directories = append(directories, record.Mutation.GetPathLimits().GetDirectories()...)
	}
	return directories
}

// adoptResentPermissions gives the edit sessions the restrictions that a restored hub has applied to their heads in outcome.
func (fs *FileSystem) adoptResentPermissions(outcome *api.CommitResponse) {
	for _, head := range outcome.GetEntries() {
		edited := fs.getSession(namespace.DecodeKey(head.GetKey()))
		if edited == nil || head.GetInode() == nil || edited.head.GetVersionId() != head.GetVersionId() || access.HaveEqualPermissions(edited.head.GetInode(), head.GetInode()) {
			continue
		}
		edited.head = head
		fs.storeSession(edited)
		if linked := fs.linkedNodes[edited.Key]; linked != nil {
			fs.refreshNode(linked)
		}
	}
}

// checkSessionPathLimits enforces the limits that the restore of a backup has lifted from an open set. The office shows
// its own state of that set, which the hub has not restricted.
func (fs *FileSystem) checkSessionPathLimits(op *operation, opened *node) error {
	shard := fs.getShard(opened.key.DirectoryID)
	restorePosition := shard.backupRestorePosition
	if restorePosition == 0 || opened.link == linkHistoric {
		return nil
	}
	own := fs.getSession(opened.key)
	isHead := !fs.isOnBranch(opened.key) && (own == nil || !own.IsBranch()) && !opened.hasUnpublishedChanges() && fs.log.GetLast(opened.key) == nil
	if isHead && shard.Cursor >= restorePosition {
		return nil
	}
	for _, edited := range fs.listDocumentSessions(namespace.NewSetID(opened.key, fs.findDocumentDirectory(opened.key.DirectoryID) != nil)) {
		limits := &api.VersionLimits{Directories: edited.pathLimits.GetDirectories()}
		if edited.pathLimits.GetFeedPosition() >= restorePosition || edited.HasMember(op.UID) {
			continue
		}
		restricted := access.ExtractPermissions(opened.inode)
		access.RestrictToDirectories(restricted, limits, fs.listAncestorInodes(opened.parent), edited.user.GetUid())
		if access.HaveEqualPermissions(restricted, opened.inode) {
			continue
		}
		user := access.User{UID: op.UID, GID: op.GID}
		if op.ReadGroups != nil {
			user.Groups = op.ReadGroups(op.ThreadID)
		}
		if !access.CanReach(limits, user) {
			return filesystem.ErrPermission
		}
	}
	return nil
}
