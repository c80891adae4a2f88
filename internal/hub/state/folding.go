package state

import (
	"path"
	"strings"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/namespace"
)

// Format 5 gave one key to some names that NTFS tells apart. The first command of a later filer starts a migration, of
// which every log entry does one page. A name moves to its new key with its history, and keeps its spelling.

const (
	// foldingVersion is the first control version whose keys have namespace.FoldName.
	foldingVersion = 6
	// foldingPrefixes are migrated in this order.
	foldingPrefixes = prefixName + prefixListed + prefixConflict
)

// foldName folds as every replica of the shard does.
func (v View) foldName(spelling string) string {
	if namespace.IsASCII(spelling) || v.getShard().HasNtfsFolding {
		return namespace.FoldName(spelling)
	}
	return namespace.FoldFormat5Name(spelling)
}

func (v View) newKey(directoryID, spelling string) namespace.Key {
	return namespace.Key{DirectoryID: directoryID, Name: v.foldName(spelling)}
}

// IsMigrating reports whether the migration of the keys or the rebuild of the space counters needs more log entries.
func (v View) IsMigrating() bool { return isMigrating(v.getShard()) }

func isMigrating(shard *api.ShardRecord) bool {
	return len(shard.FoldingCursor) > 0 || len(shard.SpaceCursor) > 0
}

// foldingMigration moves the names of format 5 to their present keys.
type foldingMigration struct {
	*change
	names     *nameTable
	leases    *leaseTable
	collector *collector
}

func (f *foldingMigration) startFoldingMigration() {
	if f.command.FormatVersion >= foldingVersion && !f.shard.HasNtfsFolding {
		f.shard.HasNtfsFolding, f.shard.FoldingCursor = true, []byte(foldingPrefixes[:1])
		f.putRecord(keyShard, f.shard)
	}
}

// continueFoldingMigration migrates one page, and the names that this entry has written under a key of format 5.
func (f *foldingMigration) continueFoldingMigration() {
	if !f.shard.HasNtfsFolding {
		return
	}
	for _, name := range f.names.listChanges() {
		if inode := name.after.Inode; inode != nil && !namespace.IsASCII(inode.Name) && namespace.FoldName(inode.Name) != name.key.Name {
			f.migrateName(name.key)
		}
	}
	for len(f.shard.FoldingCursor) > 0 {
		prefix := string(f.shard.FoldingCursor[:1])
		if f.shard.FoldingCursor = f.migratePage(prefix); f.shard.FoldingCursor != nil {
			return
		}
		if _, rest, _ := strings.Cut(foldingPrefixes, prefix); rest != "" {
			f.shard.FoldingCursor = []byte(rest[:1])
		}
	}
}

// migratePage returns the next cursor, which is nil at the end of prefix. It stops at a name that a transaction locks.
func (f *foldingMigration) migratePage(prefix string) (next []byte) {
	var storedKeys []string
	next = f.scanPage(prefix, f.shard.FoldingCursor, func(storedKey string, value []byte) bool {
		if prefix != prefixName || !hasASCIIHead(storedKey, value) && f.findSpelling(splitKey(prefix, storedKey)) != "" {
			storedKeys = append(storedKeys, storedKey)
		}
		return len(storedKeys) == maxPageChanges
	})
	for _, storedKey := range storedKeys {
		switch prefix {
		case prefixName:
			if f.isLocked(splitKey(prefix, storedKey)) {
				return []byte(storedKey)
			}
			f.migrateName(splitKey(prefix, storedKey))
		case prefixListed:
			f.migrateListedCopy(storedKey)
		case prefixConflict:
			if conflict := getRecord[api.Conflict](f.View, storedKey); migrateConflictKeys(conflict) {
				f.putRecord(storedKey, conflict)
			}
		}
	}
	return next
}

func hasASCIIHead(storedKey string, value []byte) bool {
	inode := decodeRecord[api.NameRecord](storedKey, value).Head.GetInode()
	return inode != nil && namespace.IsASCII(inode.Name)
}

// findSpelling returns the last spelling of key, or "" if every version in its history folds to key.
func (v View) findSpelling(key namespace.Key) (last string) {
	if key == namespace.RootKey {
		return ""
	}
	needsMigration := false
	v.History().ScanWithExpired(key, 0, func(version *api.Entry, wasHead bool) bool {
		if version.Inode != nil {
			if last == "" && wasHead {
				last = version.Inode.Name
			}
			needsMigration = needsMigration || namespace.FoldName(version.Inode.Name) != key.Name
		}
		return last == "" || !needsMigration
	})
	if !needsMigration {
		return ""
	}
	return last
}

// migrateName moves a history to the key of its last spelling. If a later filer has used that key, the history stays,
// and its spelling becomes its key, so that both files have a name.
func (f *foldingMigration) migrateName(key namespace.Key) {
	spelling := f.findSpelling(key)
	if spelling == "" {
		return
	}
	target := namespace.NewKey(key.DirectoryID, spelling)
	if target != key && (f.getName(target).LastVersionNumber > 0 || f.isLocked(target)) {
		target, spelling = key, namespace.RespellAsFormat5(spelling)
	}
	respell := func(version *api.Entry) {
		if version.Inode != nil && namespace.FoldName(version.Inode.Name) != target.Name {
			version.Inode.Name = spelling
		}
		// The collector's scan may have passed the target, and not yet have reached the source.
		f.collector.retainContent(version.Inode.GetContent(), version.CommitTime, f.command.Time)
	}
	moveRecords(f.change, prefixVersion, key, target, func(record *api.VersionRecord) { respell(record.Version) })
	moveRecords(f.change, prefixExpired, key, target, respell)
	moveRecords(f.change, prefixMoves, key, target, func(*api.MoveList) {})
	moveRecords(f.change, prefixCopyIndex, key, target, func(*api.EditRecord) {})
	moved := f.getName(key)
	head := moved.Head
	respell(head)
	if target != key {
		f.names.updateHead(key, func(record *api.NameRecord) {
			// A directory keeps its ID, which the next one under the former key must not derive.
			proto.Reset(record)
			record.Head = &api.Entry{DirectoryGeneration: head.DirectoryGeneration + 1}
		})
		head.DirectoryGeneration, head.Announced = f.getName(target).Head.DirectoryGeneration, false
		f.extendLease(key, target)
	}
	f.names.updateHead(target, func(record *api.NameRecord) {
		proto.Reset(record)
		proto.Merge(record, moved)
	})
	if namespace.IsDirectory(head.Inode) {
		f.putRecord(joinParts(prefixLink, head.Inode.FileId), &api.DirectoryLink{DirectoryId: head.Inode.FileId, ParentId: key.DirectoryID, Spelling: head.Inode.Name})
	}
}

// extendLease gives target to the holder of key, so that an unreachable office keeps its lock for its term.
func (f *foldingMigration) extendLease(key, target namespace.Key) {
	held, isHeld := f.GetLease(key)
	if _, isTaken := f.GetLease(target); isHeld && !isTaken {
		held.Fence = f.AllocateFence()
		f.leases.PutLease(target, held)
	}
}

// moveRecords moves the records of source under prefix to target, which may be the same key.
func moveRecords[M any, P messagePointer[M]](c *change, prefix string, source, target namespace.Key, update func(P)) {
	var storedKeys []string
	sourcePrefix := joinKey(prefix, source)
	c.scanKeys(sourcePrefix, func(storedKey string) bool {
		storedKeys = append(storedKeys, storedKey)
		return true
	})
	for _, storedKey := range storedKeys {
		record := getRecord[M, P](c.View, storedKey)
		update(record)
		c.deleteKey(storedKey)
		c.putRecord(joinKey(prefix, target)+storedKey[len(sourcePrefix):], record)
	}
}

func (f *foldingMigration) migrateListedCopy(storedKey string) {
	conflict := getRecord[api.Conflict](f.View, storedKey)
	source := namespace.DecodeKey(conflict.Copy)
	if !migrateConflictKeys(conflict) {
		return
	}
	target := namespace.DecodeKey(conflict.Copy)
	f.deleteKey(storedKey)
	moveRecords(f.change, prefixVersion, source, target, func(record *api.VersionRecord) {
		conflict.Id = deriveListedID(target)
		record.Version.Inode.FileId = conflict.Id
		f.collector.retainContent(record.Version.Inode.Content, record.Version.CommitTime, f.command.Time)
		f.putRecord(formatListedKey(target, record.Version), conflict)
	})
}

// migrateConflictKeys gives conflict the keys of its spellings.
func migrateConflictKeys(conflict *api.Conflict) (hasChanged bool) {
	migrate := func(key *api.Key, sharePath string) {
		spelling := path.Base(sharePath)
		if name := namespace.FoldName(spelling); name != key.GetName() && namespace.FoldFormat5Name(spelling) == key.GetName() {
			key.Name, hasChanged = name, true
		}
	}
	migrate(conflict.Original, conflict.OriginalPath)
	migrate(conflict.Copy, conflict.CopyPath)
	return hasChanged
}
