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

// IsMigrating reports whether the migration of the keys needs more log entries.
func (v View) IsMigrating() bool { return len(v.getShard().FoldingCursor) > 0 }

func (c *change) startFoldingMigration() {
	if c.command.FormatVersion >= foldingVersion && !c.shard.HasNtfsFolding {
		c.shard.HasNtfsFolding, c.shard.FoldingCursor = true, []byte(foldingPrefixes[:1])
		c.putRecord(keyShard, c.shard)
	}
}

// continueFoldingMigration migrates one page, and the names that this entry has written under a key of format 5.
func (c *change) continueFoldingMigration() {
	if !c.shard.HasNtfsFolding {
		return
	}
	for _, name := range c.names {
		if inode := name.after.Inode; inode != nil && !namespace.IsASCII(inode.Name) && namespace.FoldName(inode.Name) != name.key.Name {
			c.migrateName(name.key)
		}
	}
	for len(c.shard.FoldingCursor) > 0 {
		prefix := string(c.shard.FoldingCursor[:1])
		if c.shard.FoldingCursor = c.migratePage(prefix); c.shard.FoldingCursor != nil {
			return
		}
		if _, rest, _ := strings.Cut(foldingPrefixes, prefix); rest != "" {
			c.shard.FoldingCursor = []byte(rest[:1])
		}
	}
}

// migratePage returns the next cursor, which is nil at the end of prefix. It stops at a name that a transaction locks.
func (c *change) migratePage(prefix string) (next []byte) {
	var storedKeys []string
	next = c.scanPage(prefix, c.shard.FoldingCursor, func(storedKey string, value []byte) bool {
		if prefix != prefixName || !hasASCIIHead(storedKey, value) && c.findSpelling(splitKey(prefix, storedKey)) != "" {
			storedKeys = append(storedKeys, storedKey)
		}
		return len(storedKeys) == maxPageChanges
	})
	for _, storedKey := range storedKeys {
		switch prefix {
		case prefixName:
			if c.isLocked(splitKey(prefix, storedKey)) {
				return []byte(storedKey)
			}
			c.migrateName(splitKey(prefix, storedKey))
		case prefixListed:
			c.migrateListedCopy(storedKey)
		case prefixConflict:
			if conflict := getRecord[api.Conflict](c.View, storedKey); migrateConflictKeys(conflict) {
				c.putRecord(storedKey, conflict)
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
	v.ScanWithExpired(key, 0, func(version *api.Entry, wasHead bool) bool {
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
func (c *change) migrateName(key namespace.Key) {
	spelling := c.findSpelling(key)
	if spelling == "" {
		return
	}
	target := namespace.NewKey(key.DirectoryID, spelling)
	if target != key && (c.getName(target).LastVersionNumber > 0 || c.isLocked(target)) {
		target, spelling = key, namespace.RespellAsFormat5(spelling)
	}
	respell := func(version *api.Entry) {
		if version.Inode != nil && namespace.FoldName(version.Inode.Name) != target.Name {
			version.Inode.Name = spelling
		}
		// The collector's scan may have passed the target, and not yet have reached the source.
		c.retainContent(version.Inode.GetContent(), version.CommitTime, c.command.Time)
	}
	moveRecords(c, prefixVersion, key, target, func(record *api.VersionRecord) { respell(record.Version) })
	moveRecords(c, prefixExpired, key, target, respell)
	moveRecords(c, prefixMoves, key, target, func(*api.MoveList) {})
	moveRecords(c, prefixCopyIndex, key, target, func(*api.EditRecord) {})
	moved := c.getName(key)
	head := moved.Head
	respell(head)
	if target != key {
		c.updateHead(key, func(record *api.NameRecord) {
			// A directory keeps its ID, which the next one under the former key must not derive.
			proto.Reset(record)
			record.Head = &api.Entry{DirectoryGeneration: head.DirectoryGeneration + 1}
		})
		head.DirectoryGeneration, head.Announced = c.getName(target).Head.DirectoryGeneration, false
		c.extendLease(key, target)
	}
	c.updateHead(target, func(record *api.NameRecord) {
		proto.Reset(record)
		proto.Merge(record, moved)
	})
	if namespace.IsDirectory(head.Inode) {
		c.putRecord(joinParts(prefixLink, head.Inode.FileId), &api.DirectoryLink{DirectoryId: head.Inode.FileId, ParentId: key.DirectoryID, Spelling: head.Inode.Name})
	}
}

// extendLease gives target to the holder of key, so that an unreachable office keeps its lock for its term.
func (c *change) extendLease(key, target namespace.Key) {
	held, isHeld := c.GetLease(key)
	if _, isTaken := c.GetLease(target); isHeld && !isTaken {
		held.Fence = c.AllocateFence()
		c.PutLease(target, held)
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

func (c *change) migrateListedCopy(storedKey string) {
	conflict := getRecord[api.Conflict](c.View, storedKey)
	source := namespace.DecodeKey(conflict.Copy)
	if !migrateConflictKeys(conflict) {
		return
	}
	target := namespace.DecodeKey(conflict.Copy)
	c.deleteKey(storedKey)
	moveRecords(c, prefixVersion, source, target, func(record *api.VersionRecord) {
		conflict.Id = deriveListedID(target)
		record.Version.Inode.FileId = conflict.Id
		c.retainContent(record.Version.Inode.Content, record.Version.CommitTime, c.command.Time)
		c.putRecord(formatListedKey(target, record.Version), conflict)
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
