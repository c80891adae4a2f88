package vfs

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/committer"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/oplog"
)

// maxRestoredSets bounds a group of restored files outside a document directory. Its commit takes time in the square of its sets.
const maxRestoredSets = 1024

// ReplaceFiles implements filesystem.FileSystem.
func (fs *FileSystem) ReplaceFiles(caller filesystem.Caller, replacements ...filesystem.Replacement) error {
	isResolution := slices.ContainsFunc(replacements, changesCopy)
	lockNames := fs.lockForChange // a restored tree does not wait for the commit of each new directory
	if isResolution {
		lockNames = fs.lockCommitted
	}
	if index := slices.IndexFunc(replacements, makesDirectory); index >= 0 && (!isResolution || !fitsOneCommit(replacements, namespace.MaxDocumentMutations)) {
		return fmt.Errorf("%w: only a resolution that fits in one commit can replace %q by a directory", filesystem.ErrInvalid, replacements[index].Name)
	}
	return fs.runChange(caller, func(op *operation) error {
		names, err := fs.lockReplacedNames(op, replacements, lockNames)
		if err != nil {
			return err
		}
		newRecords := func(isSelected func(filesystem.Replacement) bool) (records []*oplog.Record) {
			for index, replacement := range replacements {
				if isSelected(replacement) {
					record := fs.newReplacementRecord(op, names[index], replacement)
					// A rejected resolution changes nothing, and its contents are still in the conflict copies.
					record.Mutation.IsSave = !isResolution && !record.IsDeletion()
					records = fs.appendChildRecords(op, append(records, record), replacement.Children)
				}
			}
			return records
		}
		maxRecords := maxRestoredSets
		if slices.ContainsFunc(names, func(name *lockedName) bool { return fs.findDocumentDirectory(name.key.DirectoryID) != nil }) {
			maxRecords = namespace.MaxDocumentMutations
		} else if isResolution {
			maxRecords = namespace.MaxGroupMutations
		}
		if !isResolution {
			return fs.waitDurable(fs.appendGroups(newRecords(needsRecord), maxRecords))
		}
		if fitsOneCommit(replacements, maxRecords) {
			return fs.commitRecords(op, newRecords(needsRecord), maxRecords)
		}
		// The hub judges each group by itself, so no copy is removed until it has accepted every original.
		if err := fs.commitRecords(op, newRecords(changesOriginal), maxRecords); err != nil {
			return fmt.Errorf("%w; every copy is kept, so repeat the resolution", filesystem.ErrIncomplete)
		}
		replacements = slices.DeleteFunc(slices.Clone(replacements), changesOriginal)
		if names, err = fs.lockReplacedNames(op, replacements, lockNames); err != nil || fs.commitRecords(op, newRecords(changesCopy), maxRecords) != nil {
			return fmt.Errorf("%w; the originals are final, so resolve any remaining copies by keeping the original or both", filesystem.ErrIncomplete)
		}
		return nil
	})
}

func makesDirectory(replacement filesystem.Replacement) bool { return isDirectory(replacement.Inode) }

func changesCopy(replacement filesystem.Replacement) bool { return replacement.Resolution != nil }

func changesOriginal(replacement filesystem.Replacement) bool {
	return !changesCopy(replacement) && !replacement.IsKept
}

func needsRecord(replacement filesystem.Replacement) bool {
	return changesCopy(replacement) || changesOriginal(replacement)
}

// fitsOneCommit reports whether the records of replacements reach the hub in one request. Half of that is left for all but their inodes.
func fitsOneCommit(replacements []filesystem.Replacement, maxRecords int) bool {
	recordCount, byteCount := 0, 0
	for pending := slices.Clone(replacements); len(pending) > 0; pending = append(pending[1:], pending[0].Children...) {
		if needsRecord(pending[0]) {
			recordCount, byteCount = recordCount+1, byteCount+proto.Size(pending[0].Inode)
		}
	}
	return recordCount <= maxRecords && byteCount <= committer.MaxMutationBytes/2
}

// appendGroups logs records in as few groups as possible.
func (fs *FileSystem) appendGroups(records []*oplog.Record, maxRecords int) (position uint64) {
	for group := range slices.Chunk(records, maxRecords) {
		position = fs.appendRecords(group, true)
	}
	return position
}

// lockReplacedNames blocks until op holds all the names, then checks that each has its expected version.
func (fs *FileSystem) lockReplacedNames(
	op *operation, replacements []filesystem.Replacement, lockNames func(*operation, ...*lockedName) error,
) (names []*lockedName, err error) {
	op.endsSessions = true
	for _, replacement := range replacements {
		name, err := fs.resolveName(op, replacement.Parent, replacement.Name, intentMake)
		if err != nil {
			return nil, err
		}
		names = append(names, name)
	}
	if err := lockNames(op, names...); err != nil {
		return nil, err
	}
	for index, replacement := range replacements {
		if session := fs.findUserOfName(names[index].key); session != nil {
			return nil, &filesystem.BusyError{Refusal: session.newRefusal()}
		}
		switch current := fs.getView(names[index].key); {
		case replacement.ExpectedVersionID != nil && *replacement.ExpectedVersionID != current.versionID:
			return nil, filesystem.ErrChanged
		case replacement.Inode != nil && fs.hasOtherJournal(names[index].key, names):
			return nil, filesystem.ErrChanged
		case replacement.IsKept && (current.inode != nil || replacement.Resolution == nil):
		case isDirectory(current.inode):
			return nil, filesystem.ErrIsDirectory
		case current.inode == nil && (replacement.Inode == nil || makesDirectory(replacement)):
			return nil, filesystem.ErrNotFound
		}
	}
	return names, nil
}

// hasOtherJournal reports whether database has a journal that is not among names. The grant of a database brings its
// journal, which the caller may not have seen, and which fits no other version.
func (fs *FileSystem) hasOtherJournal(database namespace.Key, names []*lockedName) bool {
	return slices.ContainsFunc(namespace.ListJournalNames(database.Name), func(journal string) bool {
		key := namespace.Key{DirectoryID: database.DirectoryID, Name: journal}
		return !namespace.IsSharedMemoryName(journal) && fs.getLiveInode(key).GetKind() == api.Kind_KIND_FILE &&
			!slices.ContainsFunc(names, func(name *lockedName) bool { return name.key == key })
	})
}

func (fs *FileSystem) newReplacementRecord(op *operation, name *lockedName, replacement filesystem.Replacement) *oplog.Record {
	var inode *api.Inode
	var draft *api.Draft
	var replaced *api.ReplacedVersion
	var generation uint64
	if current := fs.getView(name.key); replacement.IsKept {
		inode, draft = proto.CloneOf(current.inode), current.draft
		inode.Content = nil
	} else if makesDirectory(replacement) {
		generation = fs.catalog.Get(name.key).GetDirectoryGeneration()
		inode, _ = fs.newReplacingInode(op, name.key, replacement, generation)
	} else if replacement.Inode != nil {
		inode, draft = fs.newReplacingInode(op, name.key, replacement, 0)
		replaced = fs.judgeRestore(op, name, inode)
	}
	record := fs.newRecord(fs.joinSession(op, name), op.user, inode, draft)
	record.Mutation.DirectoryGeneration = generation
	if record.Mutation.Resolution = replacement.Resolution; replacement.Resolution == nil { // a resolution names the version that it replaces
		record.Mutation.Replaced = replaced
	}
	return record
}

// newReplacingInode returns a new file with the contents and attributes of replacement. generation is that of a directory.
func (fs *FileSystem) newReplacingInode(op *operation, key namespace.Key, replacement filesystem.Replacement, generation uint64) (inode *api.Inode, draft *api.Draft) {
	if inode = proto.CloneOf(replacement.Inode); inode.GetKind() == api.Kind_KIND_FILE {
		draft = content.NewDraft(inode.GetContent())
	}
	inode.Name, inode.ChangeTime, inode.Content, inode.Author, inode.Origin = replacement.Name, fs.readWallTime(), nil, op.user, nil
	if inode.LinkTime = inode.GetChangeTime(); isDirectory(inode) {
		inode.FileId = namespace.DeriveDirectoryID(key, generation)
		fs.catalog.MarkListed(inode.GetFileId())
	} else {
		inode.FileId, inode.ContentId = fs.generateID(), fs.generateID()
	}
	return inode, draft
}

// appendChildRecords adds the records of all beneath the directory that the last of records makes. They get their leases when they commit.
func (fs *FileSystem) appendChildRecords(op *operation, records []*oplog.Record, children []filesystem.Replacement) []*oplog.Record {
	directoryID := records[len(records)-1].Mutation.GetInode().GetFileId()
	for _, child := range children {
		key := namespace.NewKey(directoryID, child.Name)
		inode, draft := fs.newReplacingInode(op, key, child, 0)
		mutation := &api.Mutation{Key: key.Encode(), Inode: inode, VersionId: fs.generateID(), EditSessionId: fs.generateID(), User: op.user, SaveTime: fs.readWallTime()}
		records = fs.appendChildRecords(op, append(records, &oplog.Record{Mutation: mutation, Draft: draft, AppendTime: fs.now()}), child.Children)
	}
	return records
}

// commitRecords logs records and blocks until the hub has answered. Their names are locked until then, so no other office changes them.
func (fs *FileSystem) commitRecords(op *operation, records []*oplog.Record, maxRecords int) error {
	err := fs.waitDurable(fs.appendGroups(records, maxRecords))
	for _, record := range records {
		if err == nil {
			err = fs.waitUntilDrained(op, record.Key())
		}
	}
	if err != nil {
		return fmt.Errorf("%w: %w", filesystem.ErrUnconfirmed, err)
	}
	fs.unlockNames(op)
	for _, record := range records { // an edit session would go on showing a rejected change
		fs.endSessionIfUnused(record.Key())
	}
	rejected := slices.DeleteFunc(slices.Clone(records), func(record *oplog.Record) bool {
		return fs.catalog.Get(record.Key()).GetVersionId() == record.Mutation.GetVersionId()
	})
	// The hub can drop a companion from a group that it accepts.
	if slices.ContainsFunc(rejected, func(record *oplog.Record) bool {
		return !record.Mutation.GetCompanion() || len(rejected) == len(records)
	}) {
		return filesystem.ErrChanged
	}
	return nil
}
