package vfs

import (
	"bytes"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/committer"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/provenance"
	"leasefs/internal/edge/replica"
	"leasefs/internal/storage/kv"
)

// The hub keeps a version that was deleted without proof for the next file of its name, but knows that name only by its
// directory's ID. A version is displaced if its path gets a file in another directory, so the filer also records it by path.
//
// Key layout, below prefixDeletedPath:
//
//	<folded path>    api.DeletedVersion
const (
	prefixDeletedPath = replica.PrefixUser + "deleted/"
	// deletedPathRetentionHours is measured by the service clock.
	deletedPathRetentionHours = 7 * 24
)

func formatDeletedPathKey(path string) string { return prefixDeletedPath + namespace.FoldName(path) }

// recordDeletedVersion precedes the deletion of name, or its rename to another, with the evidence for a replacement at path.
// It omits a version of the same user, unless there is a sign of a conflict or it has named streams, which anybody may have written.
func (fs *FileSystem) recordDeletedVersion(uid uint32, name *lockedName, path string, evidence provenance.Evidence) {
	head, isOutdated := evidence.Head, evidence.Verdict == provenance.VisibleCopy
	inode := proto.CloneOf(fs.getView(name.key).inode)
	if inode == nil || evidence.Verdict == provenance.History || head.IsOwn && !isOutdated && !namespace.HasStreamBytes(inode) ||
		fs.config.Patterns.IsOwnerFile(name.key.Name) {
		return
	}
	recordKey := formatDeletedPathKey(path)
	if _, isPending := fs.primaryTerm.Get(recordKey); isPending && head.IsOwn { // no copy has the recorded version yet
		return
	}
	inode.Content, inode.Origin = nil, nil
	for _, ancestor := range name.directory.listAncestors() { // the directories that get the copy may admit other readers
		access.RestrictByDirectory(inode, fs.getCurrentInode(ancestor), inode.GetAuthor().GetUid())
	}
	fs.knowledge.deletedPaths.isEmpty = false
	fs.primaryTerm.Apply(replica.NewRecord(recordKey, &api.DeletedVersion{
		Version: &api.Entry{Key: name.key.Encode(), VersionId: head.ID, Inode: inode},
		Uid:     uid, Outdated: isOutdated && !head.IsOwn, ServiceHour: fs.knowledge.serviceClock.GetHours(),
	}))
}

// addDisplacedVersion completes replaced, the verdict on a save of uid that creates key in directory. It removes the record of
// that path, and returns the writes that restore it.
func (fs *FileSystem) addDisplacedVersion(uid uint32, directory *node, key namespace.Key, replaced *api.ReplacedVersion) (*api.ReplacedVersion, []replica.Record) {
	if fs.getView(key).inode != nil {
		return replaced, nil
	}
	stored, isFound := fs.primaryTerm.Get(formatDeletedPathKey(directory.joinPath(key.Name)))
	if !isFound {
		return replaced, nil
	}
	fs.primaryTerm.Apply(fs.listConsumingWrites(key, stored)...)
	switch deleted := replica.Decode[api.DeletedVersion](stored); {
	case namespace.DecodeKey(deleted.GetVersion().GetKey()) == key:
	case deleted.GetVersion().GetVersionId() == replaced.GetVersionId():
		replaced.Displaced = deleted.GetVersion()
	default: // the hub itself lists a version that was deleted under key
		replaced = encodeDisplacedVersion(uid, deleted)
	}
	return replaced, []replica.Record{stored}
}

// encodeDisplacedVersion returns the verdict on deleted when uid puts a file under its path.
func encodeDisplacedVersion(uid uint32, deleted *api.DeletedVersion) *api.ReplacedVersion {
	version := deleted.GetVersion()
	return &api.ReplacedVersion{VersionId: version.GetVersionId(), Visible: deleted.GetOutdated() && deleted.GetUid() == uid, Displaced: version}
}

// readRecordPage blocks. It returns up to knowledgeSweepRecords records with prefix, from the key start on.
func (fs *FileSystem) readRecordPage(prefix, start string) (page []replica.Record) {
	err := fs.runUnlocked(func() error {
		fs.primaryTerm.Scan(max(prefix, start), kv.ComputePrefixEnd(prefix), func(stored replica.Record) bool {
			page = append(page, stored)
			return len(page) < knowledgeSweepRecords
		})
		return nil
	})
	if err != nil {
		return nil
	}
	return page
}

// scanDeletedVersions blocks. It visits the records beneath path, which ends with a slash.
func (fs *FileSystem) scanDeletedVersions(path string, visit func(relativePath string, stored replica.Record)) {
	prefix := formatDeletedPathKey(path)
	for page := fs.readRecordPage(prefix, ""); len(page) > 0; page = fs.readRecordPage(prefix, page[len(page)-1].Key+"\x00") {
		for _, stored := range page {
			visit(strings.TrimPrefix(stored.Key, prefix), stored)
		}
	}
}

// keepVersionsUnderPath may block. It follows the move of a directory to path, and keeps the deleted versions whose paths have a file again.
func (fs *FileSystem) keepVersionsUnderPath(op *operation, path string) {
	fs.scanDeletedVersions(path, func(relativePath string, stored replica.Record) {
		fs.keepIfDisplaced(op, path+relativePath, stored)
	})
}

// keepVersionsUnderFormerPaths may block. It follows the removal of a directory at path that has been moved. The versions that
// were deleted in it belong to its former paths, where another directory may have replaced it or is about to.
func (fs *FileSystem) keepVersionsUnderFormerPaths(op *operation, path string, knownPaths []string) {
	index := slices.IndexFunc(knownPaths, func(known string) bool { return known != path })
	if index < 0 {
		return
	}
	fs.scanDeletedVersions(path, func(relativePath string, stored replica.Record) {
		formerPath := knownPaths[index] + relativePath
		moved := replica.Record{Key: formatDeletedPathKey(formerPath), Value: stored.Value}
		fs.primaryTerm.Apply(replica.NewDeletion(stored.Key), moved)
		fs.keepIfDisplaced(op, formerPath, moved)
	})
}

// keepIfDisplaced may block. If path has a file, it has the hub keep the deleted version in stored beside it.
func (fs *FileSystem) keepIfDisplaced(op *operation, path string, stored replica.Record) {
	deleted := replica.Decode[api.DeletedVersion](stored)
	if key, isFound := fs.resolveFilePath(path); isFound && key != namespace.DecodeKey(deleted.GetVersion().GetKey()) && fs.isStillStored(stored) {
		fs.logDisplacedVersion(op.user, key, stored, encodeDisplacedVersion(op.UID, deleted))
	}
}

func (fs *FileSystem) isStillStored(stored replica.Record) bool {
	current, isFound := fs.primaryTerm.Get(stored.Key)
	return isFound && bytes.Equal(current.Value, stored.Value)
}

// listConsumingWrites returns the deletion of stored, whose version a record of key is about to carry. In an outage it returns
// none for a new directory, because the removal of that directory would discard the record.
func (fs *FileSystem) listConsumingWrites(key namespace.Key, stored replica.Record) []replica.Record {
	if fs.log.GetNewDirectory(key.DirectoryID) != nil && !fs.isConnected(fs.getShard(key.DirectoryID)) {
		return nil
	}
	return []replica.Record{replica.NewDeletion(stored.Key)}
}

// logDisplacedVersion logs a record that only has the hub keep the version in replaced beside the file at key.
func (fs *FileSystem) logDisplacedVersion(user *api.User, key namespace.Key, stored replica.Record, replaced *api.ReplacedVersion) {
	if last := fs.log.GetLast(key); last != nil {
		fs.log.Seal(last.Group()) // the record waits for it
	}
	inode := &api.Inode{Kind: api.Kind_KIND_FILE, Name: replaced.GetDisplaced().GetInode().GetName(), FileId: fs.generateID()}
	mutation := &api.Mutation{
		Key: key.Encode(), VersionId: fs.generateID(), Inode: inode, User: user, SaveTime: fs.readWallTime(), Mode: api.Mutation_RECOVERY, Companion: true,
		Replaced: replaced, DocumentRoot: fs.findDocumentRootOfPath(strings.TrimPrefix(stored.Key, prefixDeletedPath)),
	}
	fs.appendRecords([]*oplog.Record{{Mutation: mutation, Draft: content.NewDraft(nil), AppendTime: fs.now()}}, true, fs.listConsumingWrites(key, stored)...)
}

// resolveFilePath may block. It returns the key of the file or symlink at path.
func (fs *FileSystem) resolveFilePath(path string) (key namespace.Key, isFound bool) {
	inode := newRootInode()
	for name := range strings.SplitSeq(path, "/") {
		if !isDirectory(inode) {
			return key, false
		}
		if key = namespace.NewKey(inode.GetFileId(), name); fs.getLiveInode(key) == nil && fs.catalog.Get(key) == nil && fs.fetchEntry(&operation{}, key) != nil {
			return key, false
		}
		inode = fs.getLiveInode(key)
	}
	return key, namespace.HasContents(inode) && !fs.isClosed
}

// loadDisplacedVersions may block; see committer.LoadDisplacedVersions.
func (fs *FileSystem) loadDisplacedVersions(mutations []*api.Mutation) error {
	err := committer.LoadDisplacedVersions(mutations, func(request *api.HubRequest) (*api.HubResponse, error) {
		return fs.call(&operation{}, fs.getShard(request.GetHistory().GetKey().GetDirectoryId()), request, callTimeout)
	})
	if fs.isClosed {
		return filesystem.ErrClosed
	}
	return err
}
