package state

// The log entry of an outdated save cannot copy a document directory whose files are in other shards. It lists the replaced
// version and leaves a pending api.DocumentCopy, which the leader carries out before it answers the commit.
//
// Key layout, below prefixCopied:
//
//	pending <ID>               api.DocumentCopy, in the shard of the save
//	document <directory ID>    the last api.DocumentCopy of that root
//	incomplete <ID>            the copy has a directory in this shard, and may lack others
//	base <copy ID> <name>      api.Mutation without an inode: the first of that name in the copy of a branch

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
)

func formatPendingCopyKey(id string) string { return joinParts(prefixCopied, "pending", id) }

func formatLastCopyKey(rootID string) string { return joinParts(prefixCopied, "document", rootID) }

func formatIncompleteTreeKey(id string) string { return joinParts(prefixCopied, "incomplete", id) }

func getAuthor(version *api.Entry) *api.User { return cmp.Or(version.Inode.Author, version.User) }

// requestDocumentCopy returns false if m is in no document directory, or its leader does not expect a copy of unseen.
func (p *preserver) requestDocumentCopy(m *mutation, unseen *api.Entry) bool {
	if !MayCopyDocument(m.Mutation) || m.Replaced.VersionId != unseen.VersionId {
		return false
	}
	source := proto.CloneOf(unseen)
	if displaced := m.Replaced.Displaced; displaced != nil {
		source.Key, source.CommitTime, source.Client = displaced.Key, displaced.CommitTime, displaced.Client
	}
	p.copies.listVersion(m.key, unseen, api.Conflict_UNSEEN_HEAD)
	id := deriveUnseenID(m.key, unseen.VersionId)
	document := &api.DocumentCopy{Id: id, Key: m.Key, Unseen: source, Saver: m.User, SaverClient: m.Client, SaveTime: m.SaveTime, CommitTime: p.command.Time}
	advanceCopyTime(document, source)
	document.OmitsLaterSaves = p.group.revision >= 3 && document.LocalSaveTime < m.SaveTime // unless the office's clock has stepped back
	p.putRecord(formatPendingCopyKey(id), document)
	return true
}

// MayCopyDocument reports whether m can leave a pending copy in its shard.
func MayCopyDocument(m *api.Mutation) bool { return m.DocumentRoot != nil && m.Replaced.GetVisible() }

// ListPendingCopies returns up to limit copies that are not settled.
func (v CopyView) ListPendingCopies(limit int) (pending []*api.DocumentCopy) {
	prefix := joinParts(prefixCopied, "pending")
	scanRecords(v.View, prefix, prefix, func(_ string, document *api.DocumentCopy) bool {
		pending = append(pending, document)
		return len(pending) < limit
	})
	return pending
}

// GetLastDocumentCopy returns nil if no copy of the directory has begun.
func (v CopyView) GetLastDocumentCopy(rootID string) *api.DocumentCopy {
	return getRecord[api.DocumentCopy](v.View, formatLastCopyKey(rootID))
}

// IsTreeIncomplete reports whether the copy with treeID is still being written.
func (v CopyView) IsTreeIncomplete(treeID string) bool {
	return v.hasKey(formatIncompleteTreeKey(treeID))
}

// DeriveDirectoryCopyID returns the ID of a directory's copy in document. It belongs to the shard of directoryID.
func DeriveDirectoryCopyID(document *api.DocumentCopy, directoryID string, shardCount uint32) string {
	return namespace.DeriveCopyDirectoryID(identifier.Derive("set", document.Id, directoryID), directoryID, shardCount)
}

// HasDirectoryCopy reports whether a log entry has created the directory copyID.
func (v CopyView) HasDirectoryCopy(copyID string) bool {
	return v.hasKey(joinParts(prefixCopied, copyID))
}

// ScanBeforeSave visits the members and subdirectories that the directory of part had before the outdated save, until visit returns false.
func (v CopyView) ScanBeforeSave(part *api.DirectoryCopy, visit func(version *api.Entry) bool) {
	document, directoryID, hasMore := part.Document, part.Directory.Inode.FileId, true
	isBeforeSave := func(version *api.Entry) bool { return !isPartOfSave(version, document) }
	if prefix := joinParts(prefixCopied, "base", directoryID); IsCopyOfBranch(document) {
		scanRecords(v.View, prefix, prefix, func(_ string, first *api.Mutation) bool {
			base := v.findVersion(namespace.DecodeKey(first.Key), first.BaseVersionId)
			if base != nil && !isBeforeSave((&mutation{Mutation: first}).newVersion(0)) &&
				v.History().findLastHead(namespace.Key{DirectoryID: directoryID, Name: first.Key.Name}, 0, isBeforeSave) == nil {
				hasMore = visit(base)
			}
			return hasMore
		})
	}
	if !hasMore {
		return
	}
	v.History().scanHeads(directoryID, func(key namespace.Key, _ *api.Entry) bool {
		if key == namespace.DecodeKey(document.Unseen.Key) {
			return visit(document.Unseen)
		}
		version := v.History().findLastHead(key, 0, isBeforeSave)
		if version.GetInode() == nil || version.Hidden || namespace.HasMutexExtension(key.Name) || namespace.IsConflictName(key.Name) ||
			namespace.IsDirectory(version.Inode) && !namespace.IsDocumentSubdirectory(key.Name) {
			return true
		}
		return visit(version)
	})
}

// recordReplacedBases lets ScanBeforeSave find the members that target, a new copy of set, gets only in their changed state.
func (s *setCopier) recordReplacedBases(set *fileSet, target *setCopy) {
	for _, name := range set.names {
		if mutations := set.mutations[name]; mutations != nil && mutations[0].DocumentRoot != nil && mutations[0].BaseVersionId != "" {
			first := mutations[0]
			s.putRecord(joinParts(prefixCopied, "base", target.CopyDirectoryId, name),
				&api.Mutation{Key: first.Key, BaseVersionId: first.BaseVersionId, User: first.User, Client: first.Client, SaveTime: first.SaveTime})
		}
	}
}

// IsCopyOfBranch reports whether the unseen version of document is in the conflict copy that the outdated save has gone to.
func IsCopyOfBranch(document *api.DocumentCopy) bool {
	return document.Unseen.ConflictId != "" && document.Unseen.Key.GetDirectoryId() != document.Key.DirectoryId
}

// isPartOfSave reports whether the outdated user has made version since the last change by others, or another user has made it after
// the save began, as one commit can have both. Positions of two shards have no order.
func isPartOfSave(version *api.Entry, document *api.DocumentCopy) bool {
	unseen, saver := document.Unseen, document.Saver
	switch {
	case IsCopyOfBranch(document) && namespace.IsDirectory(version.Inode): // the hub has linked it in the copy of a branch
		return false
	case !isBySaver(version, unseen, saver, document.SaverClient):
		return document.OmitsLaterSaves && version.User.GetOffice() == saver.GetOffice() && version.SaveTime > document.SaveTime
	}
	return version.SaveTime > document.LocalSaveTime && version.CommitTime >= document.RemoteCommitTime
}

func advanceCopyTime(document *api.DocumentCopy, version *api.Entry) {
	if version.User.GetOffice() == document.Saver.GetOffice() {
		document.LocalSaveTime = max(document.LocalSaveTime, version.SaveTime)
	} else {
		document.RemoteCommitTime = max(document.RemoteCommitTime, version.CommitTime)
	}
}

// ReadCopyTimes returns the document of part, advanced to the last changes that others made in its directory before the save.
// They may build on the saver's earlier ones.
func (v CopyView) ReadCopyTimes(part *api.DirectoryCopy) *api.DocumentCopy {
	document := proto.CloneOf(part.Document)
	v.History().scanHeads(part.Directory.Inode.FileId, func(key namespace.Key, _ *api.Entry) bool {
		version := v.History().findLastHead(key, 0, func(version *api.Entry) bool { return !isPartOfSave(version, part.Document) })
		if version == nil || namespace.HasMutexExtension(key.Name) || namespace.IsConflictName(key.Name) || isBySaver(version, document.Unseen, document.Saver, document.SaverClient) {
			return true
		}
		if isLocal := version.User.GetOffice() == document.Saver.GetOffice(); isLocal && version.SaveTime < document.SaveTime || !isLocal && version.CommitTime < document.CommitTime {
			advanceCopyTime(document, version)
		}
		return true
	})
	return document
}

// HadDirectory reports whether key has been the name of the directory with directoryID.
func (v HistoryView) HadDirectory(key namespace.Key, directoryID string) bool {
	return v.findLastHead(key, 0, func(version *api.Entry) bool { return version.Inode.GetFileId() == directoryID }) != nil
}

// scanHeads visits the names of a directory, deleted ones included, until visit returns false.
func (v HistoryView) scanHeads(directoryID string, visit func(key namespace.Key, head *api.Entry) bool) {
	prefix := joinParts(prefixName, directoryID)
	scanRecords(v.View, prefix, prefix, func(storedKey string, record *api.NameRecord) bool {
		return visit(splitKey(prefixName, storedKey), record.Head)
	})
}

// findLastHead returns the newest version of key that has been its head and matches, or nil. For before see ScanVersions.
func (v HistoryView) findLastHead(key namespace.Key, before uint64, isMatch func(*api.Entry) bool) (found *api.Entry) {
	remaining := maxLimitingVersions
	v.ScanVersions(key, before, func(version *api.Entry, wasHead bool) bool {
		if remaining--; wasHead && isMatch(version) {
			found = version
		}
		return found == nil && remaining > 0
	})
	return found
}

// documentCopier applies the steps in which a leader copies a document directory.
type documentCopier struct {
	*change
	names       *nameTable
	copies      *copyWriter
	directories *directoryTable
}

func (d *documentCopier) runDocumentCopyStep(step *api.DocumentCopyStep) {
	switch body := step.Body.(type) {
	case *api.DocumentCopyStep_Store_:
		if rootID := body.Store.Document.Root.Inode.FileId; d.Copies().GetLastDocumentCopy(rootID).GetId() == body.Store.PreviousId {
			d.putRecord(formatLastCopyKey(rootID), body.Store.Document)
		}
	case *api.DocumentCopyStep_Write:
		d.names.runBehindBarrier(func() { d.writeDirectoryCopy(body.Write) })
	case *api.DocumentCopyStep_CompleteId:
		d.deleteKey(formatIncompleteTreeKey(body.CompleteId))
	case *api.DocumentCopyStep_Settle_:
		d.names.runBehindBarrier(func() { d.settleCopies(body.Settle) })
	}
}

func (d *documentCopier) settleCopies(settled *api.DocumentCopyStep_Settle) {
	for _, id := range settled.Ids {
		if pending := getRecord[api.DocumentCopy](d.View, formatPendingCopyKey(id)); pending != nil && slices.Contains(settled.UncopiedIds, id) {
			d.copies.writeUnseenCopy(pending.Key, id, pending.Unseen)
		}
		d.deleteKey(formatPendingCopyKey(id))
	}
}

// writeDirectoryCopy requires that the copy of the parent is linked.
func (d *documentCopier) writeDirectoryCopy(part *api.DirectoryCopy) {
	document, sourceID, author := part.Document, part.Directory.Inode.FileId, getAuthor(part.Document.Unseen)
	copyID := DeriveDirectoryCopyID(document, sourceID, d.machine.ShardCount)
	if d.Copies().HasDirectoryCopy(copyID) {
		return
	}
	removal := &api.DirectoryRemoval{TransactionId: copyID, Key: part.Directory.Key, Directory: proto.CloneOf(part.Directory.Inode), IsDocumentCopy: true}
	removal.Directory.FileId = copyID
	presentID := document.PresentRootId
	if sourceID != document.Root.Inode.FileId {
		parentCopyID := DeriveDirectoryCopyID(document, part.Directory.Key.DirectoryId, d.machine.ShardCount)
		presentID, removal.ParentCopy = "", &api.DirectoryRemoval{Directory: &api.Inode{FileId: parentCopyID}}
	}
	d.directories.createTreeCopy(removal, author)
	d.setValue(formatIncompleteTreeKey(document.Id), nil)
	var files []*api.Entry
	d.Copies().ScanBeforeSave(part, func(version *api.Entry) bool {
		if namespace.HasContents(version.Inode) {
			files = append(files, version)
		}
		return len(files) <= MaxCopiedMembers
	})
	for _, version := range files[:min(len(files), MaxCopiedMembers)] {
		key, spelling := namespace.DecodeKey(version.Key), version.Inode.Name
		original := version.Key
		if branch := d.getConflict(version.ConflictId); branch != nil && IsCopyOfBranch(document) {
			original = branch.Original
		}
		copyKey := d.copies.writeCopy(&api.Conflict{
			Id: identifier.Derive(copyID, key.Name), SetId: copyID, TreeId: document.Id, Original: original, Copy: d.newKey(copyID, spelling).Encode(),
			OriginalPath: spelling, CopyPath: spelling, User: author, SaveTime: document.Unseen.SaveTime, Cause: api.Conflict_UNSEEN_HEAD,
			PresentDirectoryId: presentID, IsSetIncomplete: len(files) > MaxCopiedMembers,
		}, &api.Entry{Inode: version.Inode, VersionId: version.VersionId, SaveTime: version.SaveTime, User: author})
		if key.DirectoryID == sourceID {
			d.putRecord(formatPreservedKey(key, version.VersionId), copyKey)
		}
	}
}
