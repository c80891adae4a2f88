package state

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/namespace"
)

// getName returns an empty head for a name without a record.
func (v View) getName(key namespace.Key) *api.NameRecord {
	if record := getRecord[api.NameRecord](v, joinKey(prefixName, key)); record != nil {
		return record
	}
	return &api.NameRecord{Head: &api.Entry{}}
}

// completeEntry returns a shallow copy of a stored head with the fields that are not stored.
func completeEntry(key namespace.Key, head *api.Entry, feedPosition uint64) *api.Entry {
	entry := &api.Entry{
		Key: key.Encode(), Inode: head.Inode, VersionId: head.VersionId, VersionNumber: head.VersionNumber,
		Position: head.Position, Announced: head.Announced, DirectoryGeneration: head.DirectoryGeneration,
		ConflictId: head.ConflictId, Hidden: head.Hidden, Fence: head.Fence, RenamedTo: head.RenamedTo, RemovedPermissions: head.RemovedPermissions,
		CommitTime: head.CommitTime, SaveTime: head.SaveTime, User: head.User, Client: head.Client, FirstPosition: head.FirstPosition,
		IsEditedCopy: head.IsEditedCopy,
	}
	if entry.Position == 0 {
		entry.Position = feedPosition
	}
	return entry
}

// GetEntry returns the head of key, also if the name does not exist.
func (v View) GetEntry(key namespace.Key) *api.Entry {
	head := v.getName(key).Head
	if head.Position == 0 {
		head.Position = v.GetFeedPosition()
	}
	head.Key = key.Encode()
	return head
}

// ScanEntries visits the recorded heads of a directory whose names follow start.Name.
func (v View) ScanEntries(start namespace.Key, visit func(*api.Entry) bool) {
	prefix := joinParts(prefixName, start.DirectoryID)
	scanRecords(v, prefix, joinKey(prefixName, start)+terminator, func(key string, record *api.NameRecord) bool {
		record.Head.Key = splitKey(prefixName, key).Encode()
		return visit(record.Head)
	})
}

// IsEmpty reports whether a directory has no entries other than hidden ones.
func (v View) IsEmpty(directoryID string) bool {
	isEmpty := true
	v.ScanEntries(namespace.Key{DirectoryID: directoryID}, func(entry *api.Entry) bool {
		isEmpty = entry.Inode == nil || entry.Hidden
		return isEmpty
	})
	return isEmpty
}

// ScanVersions visits the versions of key with numbers below before, newest first. Zero is no bound.
func (v View) ScanVersions(key namespace.Key, before uint64, visit func(version *api.Entry, wasHead bool) bool) {
	highest := before - 1
	head := v.GetEntry(key)
	isHeadPending := head.VersionNumber > 0 && head.VersionNumber <= highest
	prefix := joinKey(prefixVersion, key)
	scanRecords(v, prefix, joinNumber(prefix, ^highest), func(_ string, record *api.VersionRecord) bool {
		if isHeadPending && head.VersionNumber > record.Version.VersionNumber {
			if isHeadPending = false; !visit(head, true) {
				return false
			}
		}
		record.Version.Key = head.Key
		if !visit(record.Version, !record.NeverHead) {
			isHeadPending = false
			return false
		}
		return true
	})
	if isHeadPending {
		visit(head, true)
	}
}

// findVersion returns nil unless versionID is among the recent versions of key. The bound keeps a log
// entry short; the callers look for the head or one of its last predecessors.
func (v View) findVersion(key namespace.Key, versionID string) (found *api.Entry) {
	remaining := 4096
	v.ScanVersions(key, 0, func(version *api.Entry, wasHead bool) bool {
		// The author has yet to resend a version that a witness has only added to the history.
		if version.VersionId == versionID && version.Inode != nil && (wasHead || !isWitnessed(version)) {
			found = version
		}
		remaining--
		return found == nil && remaining > 0
	})
	return found
}

// nameChange is the net effect of a log entry on one name.
type nameChange struct {
	key           namespace.Key
	before, after *api.Entry
	// For the activity log: a directory has moved to directoryDestination, or here.
	directoryDestination *api.Key
	isDirectoryArrival   bool
}

// needsAnnouncement reports whether a stale catalog would make a write-open fail or reach another file.
// Other changes need none, because the grant of a write-open carries the head.
func (n *nameChange) needsAnnouncement() bool {
	before, after := n.before.Inode, n.after.Inode
	return after != nil && (before.GetKind() != after.Kind || !bytes.Equal(before.SymlinkTarget, after.SymlinkTarget))
}

// updateHead replaces the head of key with the one that update leaves in record, and queues it for the feed.
// update gets its own copy of the head, and must not modify the messages that the head refers to.
func (c *change) updateHead(key namespace.Key, update func(record *api.NameRecord)) *api.NameRecord {
	record := c.getName(key)
	name := c.nameIndex[key]
	if name == nil {
		name = &nameChange{key: key, before: completeEntry(key, record.Head, 0)}
		if c.nameIndex == nil {
			c.nameIndex = map[namespace.Key]*nameChange{}
		}
		c.names, c.nameIndex[key] = append(c.names, name), name
	}
	update(record)
	record.Head.Position = c.shard.FeedPosition + 1
	if name.after = completeEntry(key, record.Head, 0); !c.shard.HasLineage {
		name.after.RenamedTo = nil // a replica of an earlier version stores the feed without it
	}
	if record.LastVersionNumber == 0 && record.Head.DirectoryGeneration == 0 && !record.Head.Announced {
		c.deleteKey(joinKey(prefixName, key))
	} else {
		c.putRecord(joinKey(prefixName, key), record)
	}
	return record
}

// writeHead makes version, which has no number yet, the head of key. It keeps the reverse index, the
// directory generation and the conflict list in step.
func (c *change) writeHead(key namespace.Key, version *api.Entry) {
	c.updateHead(key, func(record *api.NameRecord) {
		previous := record.Head
		if previous.VersionNumber > 0 {
			previous.Announced = false
			c.putVersion(key, &api.VersionRecord{Version: previous})
			if previous.GetUser().GetOffice() != version.GetUser().GetOffice() {
				record.OtherOfficeWriteTime = previous.CommitTime
			}
		}
		record.LastVersionNumber = max(record.LastVersionNumber, version.Inode.GetOrigin().GetVersionNumber()) + 1
		version.VersionNumber, version.CommitTime = record.LastVersionNumber, c.command.Time
		version.DirectoryGeneration = max(version.DirectoryGeneration, previous.DirectoryGeneration)
		if namespace.IsDirectory(previous.Inode) && previous.Inode.FileId != version.GetInode().GetFileId() {
			c.deleteKey(joinParts(prefixLink, previous.Inode.FileId))
			// DirectoryGeneration rises only when the directory whose ID was derived from it leaves the name. A cut-off
			// office may have made a directory with the current generation, which could not be linked under a later one.
			if namespace.IsDerivedDirectory(key, previous.Inode, previous.DirectoryGeneration) {
				version.DirectoryGeneration++
			}
		}
		if version.ConflictId != "" {
			record.ConflictId = version.ConflictId
		} else if version.Inode == nil && record.ConflictId != "" {
			c.resolveConflict(record.ConflictId)
			record.ConflictId = ""
		}
		version.IsEditedCopy = record.ConflictId != "" && version.ConflictId == "" &&
			(previous.IsEditedCopy || len(c.groupMutations) > 0 && c.groupMutations[0].Revision >= 4)
		record.Head = version
	})
	if namespace.IsDirectory(version.Inode) && key != namespace.RootKey {
		c.putRecord(joinParts(prefixLink, version.Inode.FileId),
			&api.DirectoryLink{DirectoryId: version.Inode.FileId, ParentId: key.DirectoryID, Spelling: version.Inode.Name})
	}
	if version.Inode != nil && c.command.GetRestrict() == nil { // a removed directory can have hidden copies to restrict
		c.startRestoration(key.DirectoryID, version.User)
	}
}

// appendHistory adds version to the history of key without making it the head.
func (c *change) appendHistory(key namespace.Key, version *api.Entry) {
	record := c.getName(key)
	record.LastVersionNumber++
	version.VersionNumber, version.CommitTime = record.LastVersionNumber, c.command.Time
	version.Position = c.shard.FeedPosition + 1
	c.putRecord(joinKey(prefixName, key), record)
	c.putVersion(key, &api.VersionRecord{Version: version, NeverHead: true})
}

func (c *change) putVersion(key namespace.Key, record *api.VersionRecord) {
	c.putRecord(formatVersionKey(key, record.Version.VersionNumber), record)
}

func (c *change) setAnnounced(key namespace.Key, isAnnounced bool) *api.NameRecord {
	c.result.HasAnnouncement = c.result.HasAnnouncement || isAnnounced
	return c.updateHead(key, func(record *api.NameRecord) { record.Head.Announced = isAnnounced })
}

// clearUnusedAnnouncement keeps the mark of a locked name, and of an absent name with a lease.
func (c *change) clearUnusedAnnouncement(key namespace.Key) {
	head := c.getName(key).Head
	if !head.Announced || c.isLocked(key) {
		return
	}
	if _, isHeld := c.GetLease(key); head.Inode != nil || !isHeld {
		c.setAnnounced(key, false)
	}
}

// runBehindBarrier runs work as a trial. If work needs an announcement that has not passed the
// barrier, it is reverted, the names are announced instead, and the returned function is nil.
func (c *change) runBehindBarrier(work func()) (revert func()) {
	revert = c.runTrial(work)
	unannounced := slices.DeleteFunc(slices.Clone(c.names), func(name *nameChange) bool {
		return !name.needsAnnouncement() || name.before.Announced && name.before.Position <= c.command.BarrierPosition
	})
	if len(unannounced) == 0 {
		return revert
	}
	revert()
	for _, name := range unannounced {
		if !name.before.Announced {
			c.setAnnounced(name.key, true)
		}
		c.result.Announced = append(c.result.Announced, name.key.Encode())
	}
	return nil
}

// publishChanges appends the entry's changes to the feed and drops the oldest records above the limit.
func (c *change) publishChanges() {
	if len(c.names) == 0 {
		return
	}
	c.result.Feed = &api.FeedRecord{}
	for _, name := range c.names {
		c.result.Feed.Entries = append(c.result.Feed.Entries, name.after)
	}
	c.shard.FeedPosition++
	c.shard.FeedBytes += uint64(proto.Size(c.result.Feed))
	c.putRecord(joinNumber(prefixFeed, c.shard.FeedPosition), c.result.Feed)
	for c.shard.FeedBytes > c.machine.FeedBytes && c.shard.FeedStart+1 < c.shard.FeedPosition {
		c.shard.FeedStart++
		oldestKey := joinNumber(prefixFeed, c.shard.FeedStart)
		oldest, _ := c.store.Get(oldestKey)
		c.shard.FeedBytes -= uint64(len(oldest))
		c.deleteKey(oldestKey)
	}
}
