package changefeed

import (
	"slices"
	"strings"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/conflicts/observed"
	"leasefs/internal/edge/replica"
	"leasefs/internal/storage/kv"
)

// readRecordPage blocks. It returns up to ObservationSweepRecords records with prefix, from the key start on.
func (r *Receiver) readRecordPage(prefix, start string) (page []replica.Record) {
	err := r.monitor.RunUnlocked(func() error {
		r.primaryTerm.Scan(max(prefix, start), kv.ComputePrefixEnd(prefix), func(stored replica.Record) bool {
			page = append(page, stored)
			return len(page) < observed.ObservationSweepRecords
		})
		return nil
	})
	if err != nil {
		return nil
	}
	return page
}

// scanDeletedVersions blocks. It visits the records beneath path, which ends with a slash.
func (r *Receiver) scanDeletedVersions(path string, visit func(relativePath string, stored replica.Record)) {
	prefix := observed.FormatDeletedPathKey(path)
	for page := r.readRecordPage(prefix, ""); len(page) > 0; page = r.readRecordPage(prefix, page[len(page)-1].Key+"\x00") {
		for _, stored := range page {
			visit(strings.TrimPrefix(stored.Key, prefix), stored)
		}
	}
}

// KeepVersionsUnderPath may block. It follows the move of a directory to path, and keeps the deleted versions whose paths have a file again.
func (r *Receiver) KeepVersionsUnderPath(op *call.Operation, path string) {
	r.scanDeletedVersions(path, func(relativePath string, stored replica.Record) {
		r.keepIfDisplaced(op, path+relativePath, stored)
	})
}

// KeepVersionsUnderFormerPaths may block. It follows the removal of a directory at path that has been moved. The versions that
// were deleted in it belong to its former paths, where another directory may have replaced it or is about to.
func (r *Receiver) KeepVersionsUnderFormerPaths(op *call.Operation, path string, knownPaths []string) {
	index := slices.IndexFunc(knownPaths, func(known string) bool { return known != path })
	if index < 0 {
		return
	}
	r.scanDeletedVersions(path, func(relativePath string, stored replica.Record) {
		formerPath := knownPaths[index] + relativePath
		moved := replica.Record{Key: observed.FormatDeletedPathKey(formerPath), Value: stored.Value}
		r.primaryTerm.Apply(replica.NewDeletion(stored.Key), moved)
		r.keepIfDisplaced(op, formerPath, moved)
	})
}

// keepIfDisplaced may block. If path has a file, it has the hub keep the deleted version in stored beside it.
func (r *Receiver) keepIfDisplaced(op *call.Operation, path string, stored replica.Record) {
	deleted := replica.Decode[api.DeletedVersion](stored)
	if key, isFound := r.resolveFilePath(path); isFound && key != namespace.DecodeKey(deleted.GetVersion().GetKey()) && r.observed.IsStillStored(stored) {
		r.appender.LogDisplacedVersion(op.User, key, stored, observed.EncodeDisplacedVersion(op.UID, deleted))
	}
}

// resolveFilePath may block. It returns the key of the file or symlink at path.
func (r *Receiver) resolveFilePath(path string) (key namespace.Key, isFound bool) {
	inode := namespace.NewRootInode()
	for name := range strings.SplitSeq(path, "/") {
		if !namespace.IsDirectory(inode) {
			return key, false
		}
		if key = namespace.NewKey(inode.GetFileId(), name); r.tree.GetLiveInode(key) == nil && r.catalog.Get(key) == nil &&
			r.listings.FetchEntry(&call.Operation{}, key) != nil {
			return key, false
		}
		inode = r.tree.GetLiveInode(key)
	}
	return key, namespace.HasContents(inode) && !r.monitor.IsClosed()
}
