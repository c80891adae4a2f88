package state

// A lost directory has entries but no link. Its ID derives from an unknown name, under which a later mkdir would link
// it again. So its entries move to a directory with a new ID, which only root can enter: the former permissions are unknown.

import (
	"strconv"

	"leasefs/api"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
	"leasefs/internal/storage/kv"
)

// maxRecoveredEntries bounds the names that one log entry moves, and so those of one new directory.
const maxRecoveredEntries = namespace.MaxSetMembers

// CanRecoverDirectories reports whether all hub nodes know the command of recoverDirectory, which a request of a new filer proves.
func (v DirectoryView) CanRecoverDirectories() bool { return v.getShard().HasLineage }

// ListDirectoryIDs returns up to limit IDs above previousID of the directories that have name records in this shard.
func (v DirectoryView) ListDirectoryIDs(previousID string, limit int) (directoryIDs []string) {
	for isFound := true; isFound && len(directoryIDs) < limit; {
		isFound = false
		v.reader.Scan(kv.ComputePrefixEnd(joinParts(prefixName, previousID)), kv.ComputePrefixEnd(prefixName), func(key string, _ []byte) bool {
			previousID, isFound = splitKey(prefixName, key).DirectoryID, true
			directoryIDs = append(directoryIDs, previousID)
			return false
		})
	}
	return directoryIDs
}

// NeedsLink reports whether a directory is lost if no shard has its link.
func (v DirectoryView) NeedsLink(directoryID string) bool {
	if directoryID == namespace.RootID || directoryID == namespace.RootKey.DirectoryID || v.GetRemoval(directoryID) != nil || v.IsEmpty(directoryID) {
		return false
	}
	// An office commits a directory before its parent if it has moved the first into the second during an outage.
	mayBeUnsent := false
	v.Leases().ScanLeases(directoryID, func(key namespace.Key, _ lease.Lease) bool {
		head := v.getName(key).Head
		mayBeUnsent = namespace.IsDirectory(head.Inode) && head.Position > v.Offices().GetRestorePosition()
		return !mayBeUnsent
	})
	return !mayBeUnsent
}

// recoverDirectory moves some entries of a lost directory. The first of them makes the leader link the new one.
func (t *directoryTable) recoverDirectory(directoryID string) {
	if !t.Directories().NeedsLink(directoryID) {
		return
	}
	var entries []*api.Entry
	var keys []namespace.Key
	t.ScanEntries(namespace.Key{DirectoryID: directoryID}, func(entry *api.Entry) bool {
		if entry.Inode != nil && !entry.Hidden {
			entries, keys = append(entries, entry), append(keys, namespace.DecodeKey(entry.Key))
		}
		return len(entries) < maxRecoveredEntries
	})
	if t.blockIfLocked(keys...) {
		return
	}
	recoveryID := identifier.Derive("recovery", directoryID, strconv.FormatUint(t.shard.FeedPosition, 10))
	directory := &api.Inode{
		Kind: api.Kind_KIND_DIRECTORY, FileId: t.deriveLocalDirectoryID(recoveryID), Name: "lost+found-" + recoveryID[:8], Mode: 0o700,
		BirthTime: t.command.Time, ModifyTime: t.command.Time, ChangeTime: t.command.Time,
	}
	t.putRecord(joinParts(prefixRemoval, directory.FileId),
		&api.DirectoryRemoval{TransactionId: recoveryID, Key: t.newKey(namespace.RootID, directory.Name).Encode(), Directory: directory})
	for index, entry := range entries {
		t.names.writeHubVersion(keys[index], &api.Entry{SaveTime: t.command.Time})
		t.names.writeHubVersion(namespace.Key{DirectoryID: directory.FileId, Name: keys[index].Name},
			&api.Entry{Inode: entry.Inode, VersionId: identifier.Derive(recoveryID, entry.VersionId), SaveTime: entry.SaveTime})
	}
	t.names.reportRestoration(directory.FileId)
}
