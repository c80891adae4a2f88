package manage

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/committer"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/oplog"
)

// maxRestoredSets bounds a group of restored files outside a document directory. Its commit takes time in the square of its sets.
const maxRestoredSets = 1024

// ReplaceFiles implements filesystem.FileSystem.
func (m *Manager) ReplaceFiles(caller filesystem.Caller, replacements ...filesystem.Replacement) error {
	isResolution := slices.ContainsFunc(replacements, changesCopy)
	lockNames := m.locker.LockForChange // a restored tree does not wait for the commit of each new directory
	if isResolution {
		lockNames = m.locker.LockCommitted
	}
	if index := slices.IndexFunc(replacements, changesKind); index >= 0 && (!isResolution || !fitsOneCommit(replacements, namespace.MaxDocumentMutations)) {
		return fmt.Errorf("%w: only a resolution that fits in one commit can turn %q from a file into a directory, or back", filesystem.ErrInvalid, replacements[index].Name)
	}
	return m.runner.RunChange(caller, func(op *call.Operation) error {
		names, err := m.lockReplacedNames(op, replacements, lockNames)
		if err != nil {
			return err
		}
		newRecords := func(isSelected func(filesystem.Replacement) bool) (records []*oplog.Record) {
			for index, replacement := range replacements {
				if isSelected(replacement) {
					record := m.newReplacementRecord(op, names[index], replacement)
					// A rejected resolution changes nothing, and its contents are still in the conflict copies.
					record.Mutation.IsSave = !isResolution && !record.IsDeletion()
					records = m.appendChildRecords(op, append(records, record), replacement.Children)
				}
			}
			return records
		}
		maxRecords := maxRestoredSets
		if isResolution || slices.ContainsFunc(names, m.allowsLargeCommit) {
			maxRecords = namespace.MaxDocumentMutations
		}
		if !isResolution {
			return m.monitor.WaitDurable(m.appender.AppendGroups(newRecords(needsRecord), maxRecords))
		}
		if fitsOneCommit(replacements, maxRecords) {
			return m.commitRecords(op, newRecords(needsRecord), maxRecords)
		}
		// The hub judges each group by itself, so no copy is removed until it has accepted every original.
		if err := m.commitRecords(op, newRecords(changesOriginal), maxRecords); err != nil {
			return fmt.Errorf("%w; every copy is kept, so repeat the resolution", filesystem.ErrIncomplete)
		}
		replacements = slices.DeleteFunc(slices.Clone(replacements), changesOriginal)
		if names, err = m.lockReplacedNames(op, replacements, lockNames); err != nil || m.commitRecords(op, newRecords(changesCopy), maxRecords) != nil {
			return fmt.Errorf("%w; the originals are final, so resolve any remaining copies by keeping the original or both", filesystem.ErrIncomplete)
		}
		return nil
	})
}

// allowsLargeCommit reports whether name is in a document directory or a shared set.
func (m *Manager) allowsLargeCommit(name *call.Name) bool {
	set, _, _ := m.config.Patterns.GetSetRules().FindSetProfile(m.sets.FindLeaseKey(name.Key))
	return set.IsShared() || m.sets.FindDocumentDirectory(name.Key.DirectoryID) != nil
}

func makesDirectory(replacement filesystem.Replacement) bool {
	return namespace.IsDirectory(replacement.Inode)
}

func changesKind(replacement filesystem.Replacement) bool {
	return makesDirectory(replacement) || replacement.DisplacesDirectory
}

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

// lockReplacedNames blocks until op holds all the names, then checks that each has its expected version.
func (m *Manager) lockReplacedNames(
	op *call.Operation, replacements []filesystem.Replacement, lockNames func(*call.Operation, ...*call.Name) error,
) (names []*call.Name, err error) {
	op.EndsSessions = true
	for _, replacement := range replacements {
		name, err := m.resolver.ResolveName(op, replacement.Parent, replacement.Name, call.IntentMake)
		if err != nil {
			return nil, err
		}
		names = append(names, name)
	}
	if err := lockNames(op, names...); err != nil {
		return nil, err
	}
	for index, replacement := range replacements {
		if session := m.policy.FindUserOfName(names[index].Key); session != nil {
			return nil, &filesystem.BusyError{Refusal: session.NewRefusal()}
		}
		switch current := m.tree.GetView(names[index].Key); {
		case replacement.ExpectedVersionID != nil && *replacement.ExpectedVersionID != current.VersionID:
			return nil, filesystem.ErrChanged
		case replacement.Inode != nil && m.hasOtherJournal(names[index].Key, names):
			return nil, filesystem.ErrChanged
		case replacement.IsKept && (current.Inode != nil || replacement.Resolution == nil):
		case replacement.DisplacesDirectory && !namespace.IsDirectory(current.Inode):
			return nil, filesystem.ErrChanged
		case namespace.IsDirectory(current.Inode) && !replacement.DisplacesDirectory:
			return nil, filesystem.ErrIsDirectory
		case current.Inode == nil && (replacement.Inode == nil || makesDirectory(replacement)):
			return nil, filesystem.ErrNotFound
		}
	}
	return names, nil
}

// hasOtherJournal reports whether database has a journal that is not among names. The grant of a database brings its
// journal, which the caller may not have seen, and which fits no other version.
func (m *Manager) hasOtherJournal(database namespace.Key, names []*call.Name) bool {
	return slices.ContainsFunc(namespace.ListJournalNames(database.Name), func(journal string) bool {
		key := namespace.Key{DirectoryID: database.DirectoryID, Name: journal}
		return !namespace.IsSharedMemoryName(journal) && m.tree.GetLiveInode(key).GetKind() == api.Kind_KIND_FILE &&
			!slices.ContainsFunc(names, func(name *call.Name) bool { return name.Key == key })
	})
}

func (m *Manager) newReplacementRecord(op *call.Operation, name *call.Name, replacement filesystem.Replacement) *oplog.Record {
	var inode *api.Inode
	var draft *api.Draft
	var replaced *api.ReplacedVersion
	var generation uint64
	if current := m.tree.GetView(name.Key); replacement.IsKept {
		inode, draft = proto.CloneOf(current.Inode), current.GetDraft()
		inode.Content = nil
	} else if makesDirectory(replacement) {
		generation = m.catalog.Get(name.Key).GetDirectoryGeneration()
		inode, _ = m.newReplacingInode(op, name.Key, replacement, generation)
	} else if replacement.Inode != nil {
		inode, draft = m.newReplacingInode(op, name.Key, replacement, 0)
		if replaced = m.judge.JudgeRestore(op, name, inode); replacement.DisplacesDirectory {
			replaced = nil // the directory stays whole
		}
	}
	record := m.lifecycle.NewRecord(m.lifecycle.JoinSession(op, name), op.User, inode, draft)
	record.Mutation.DirectoryGeneration, record.Mutation.DisplacesDirectory = generation, replacement.DisplacesDirectory
	if record.Mutation.Resolution = replacement.Resolution; replacement.Resolution == nil { // a resolution names the version that it replaces
		record.Mutation.Replaced = replaced
	}
	return record
}

// newReplacingInode returns a new file with the contents and attributes of replacement. generation is that of a directory.
func (m *Manager) newReplacingInode(
	op *call.Operation, key namespace.Key, replacement filesystem.Replacement, generation uint64) (inode *api.Inode, draft *api.Draft,
) {
	if inode = proto.CloneOf(replacement.Inode); inode.GetKind() == api.Kind_KIND_FILE {
		draft = content.NewDraft(inode.GetContent())
	}
	inode.Name, inode.ChangeTime, inode.Content, inode.Author, inode.Origin = replacement.Name, m.monitor.ReadWallTime(), nil, op.User, nil
	if inode.LinkTime = inode.GetChangeTime(); namespace.IsDirectory(inode) {
		inode.FileId = namespace.DeriveDirectoryID(key, generation)
		m.catalog.MarkListed(inode.GetFileId())
	} else {
		inode.FileId, inode.ContentId = m.monitor.GenerateID(), m.monitor.GenerateID()
	}
	return inode, draft
}

// appendChildRecords adds the records of all beneath the directory that the last of records makes. They get their leases when they commit.
func (m *Manager) appendChildRecords(op *call.Operation, records []*oplog.Record, children []filesystem.Replacement) []*oplog.Record {
	directoryID := records[len(records)-1].Mutation.GetInode().GetFileId()
	for _, child := range children {
		key := namespace.NewKey(directoryID, child.Name)
		inode, draft := m.newReplacingInode(op, key, child, 0)
		mutation := &api.Mutation{Key: key.Encode(), Inode: inode, VersionId: m.monitor.GenerateID(), EditSessionId: m.monitor.GenerateID(), User: op.User,
			SaveTime: m.monitor.ReadWallTime()}
		records = m.appendChildRecords(op, append(records, &oplog.Record{Mutation: mutation, Draft: draft, AppendTime: m.monitor.Now()}), child.Children)
	}
	return records
}

// commitRecords logs records and blocks until the hub has answered. Their names are locked until then, so no other office changes them.
func (m *Manager) commitRecords(op *call.Operation, records []*oplog.Record, maxRecords int) error {
	err := m.monitor.WaitDurable(m.appender.AppendGroups(records, maxRecords))
	for _, record := range records {
		if err == nil {
			err = m.resolver.WaitUntilDrained(op, record.Key())
		}
	}
	if err != nil {
		return fmt.Errorf("%w: %w", filesystem.ErrUnconfirmed, err)
	}
	m.locker.UnlockNames(op)
	for _, record := range records { // an edit session would go on showing a rejected change
		m.lifecycle.EndSessionIfUnused(record.Key())
	}
	rejected := slices.DeleteFunc(slices.Clone(records), func(record *oplog.Record) bool {
		return m.catalog.Get(record.Key()).GetVersionId() == record.Mutation.GetVersionId()
	})
	// The hub can drop a companion from a group that it accepts.
	if slices.ContainsFunc(rejected, func(record *oplog.Record) bool {
		return !record.Mutation.GetCompanion() || len(rejected) == len(records)
	}) {
		return filesystem.ErrChanged
	}
	return nil
}
