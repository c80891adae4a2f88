package state

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/lease"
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
		IsEditedCopy: head.IsEditedCopy, Coauthors: head.Coauthors,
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

// PreviousHead is the head of a name before a log entry.
type PreviousHead struct {
	Entry   *api.Entry
	IsMoved bool // Entry is a directory that the log entry has moved to another name
	// HasDirectorySet: the commit has a member of a document directory or of a shared set, whose other members have other stems.
	HasDirectorySet bool
}

// nameChange is the net effect of a log entry on one name.
type nameChange struct {
	key                namespace.Key
	before, after      *api.Entry
	isOnlyAnnouncement bool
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

// nameTable writes heads and histories, and collects the changes of the log entry for the feed.
type nameTable struct {
	*change

	changes      []*nameChange // in the order of their first change
	changesByKey map[namespace.Key]*nameChange
}

// findChange returns nil if the log entry has not changed key.
func (t *nameTable) findChange(key namespace.Key) *nameChange { return t.changesByKey[key] }

func (t *nameTable) listChanges() []*nameChange { return t.changes }

func (t *nameTable) markDirectoryDeparture(key namespace.Key, destination *api.Key) {
	t.changesByKey[key].directoryDestination = destination
}

func (t *nameTable) markDirectoryArrival(key namespace.Key) {
	t.changesByKey[key].isDirectoryArrival = true
}

// updateHead replaces the head of key with the one that update leaves in record, and queues it for the feed.
// update gets its own copy of the head, and must not modify the messages that the head refers to.
func (t *nameTable) updateHead(key namespace.Key, update func(record *api.NameRecord)) *api.NameRecord {
	record := t.getName(key)
	name := t.changesByKey[key]
	if name == nil {
		name = &nameChange{key: key, before: completeEntry(key, record.Head, 0)}
		if t.changesByKey == nil {
			t.changesByKey = map[namespace.Key]*nameChange{}
		}
		t.changes, t.changesByKey[key] = append(t.changes, name), name
	}
	update(record)
	name.isOnlyAnnouncement = false
	record.Head.Position = t.shard.FeedPosition + 1
	if name.after = completeEntry(key, record.Head, 0); !t.shard.HasLineage {
		name.after.RenamedTo = nil // a replica of an earlier version stores the feed without it
	}
	if record.LastVersionNumber == 0 && record.Head.DirectoryGeneration == 0 && !record.Head.Announced {
		t.deleteKey(joinKey(prefixName, key))
	} else {
		t.putRecord(joinKey(prefixName, key), record)
	}
	return record
}

// writeHead makes version, which has no number yet, the head of key. It keeps the reverse index, the
// directory generation and the conflict list in step.
func (t *nameTable) writeHead(key namespace.Key, version *api.Entry) {
	t.updateHead(key, func(record *api.NameRecord) {
		previous := record.Head
		if previous.VersionNumber > 0 {
			previous.Announced = false
			t.putVersion(key, &api.VersionRecord{Version: previous})
			if previous.GetUser().GetOffice() != version.GetUser().GetOffice() {
				record.OtherOfficeWriteTime = previous.CommitTime
			}
		}
		record.LastVersionNumber = max(record.LastVersionNumber, version.Inode.GetOrigin().GetVersionNumber()) + 1
		version.VersionNumber, version.CommitTime = record.LastVersionNumber, t.command.Time
		version.DirectoryGeneration = max(version.DirectoryGeneration, previous.DirectoryGeneration)
		if namespace.IsDirectory(previous.Inode) && previous.Inode.FileId != version.GetInode().GetFileId() {
			t.deleteKey(joinParts(prefixLink, previous.Inode.FileId))
			// DirectoryGeneration rises only when the directory whose ID was derived from it leaves the name. A cut-off
			// office may have made a directory with the current generation, which could not be linked under a later one.
			if namespace.IsDerivedDirectory(key, previous.Inode, previous.DirectoryGeneration) {
				version.DirectoryGeneration++
			}
		}
		if version.ConflictId != "" {
			record.ConflictId = version.ConflictId
		} else if version.Inode == nil && record.ConflictId != "" {
			t.resolveConflict(record.ConflictId)
			record.ConflictId = ""
		}
		version.IsEditedCopy = record.ConflictId != "" && version.ConflictId == "" &&
			(previous.IsEditedCopy || len(t.groupMutations) > 0 && t.groupMutations[0].Revision >= 4)
		record.Head = version
	})
	if namespace.IsDirectory(version.Inode) && key != namespace.RootKey {
		t.putRecord(joinParts(prefixLink, version.Inode.FileId),
			&api.DirectoryLink{DirectoryId: version.Inode.FileId, ParentId: key.DirectoryID, Spelling: version.Inode.Name})
	}
	// A removed directory can have hidden copies to restrict.
	if version.Inode != nil && t.command.GetRestrict() == nil && (!version.Hidden || !t.GetRemoval(key.DirectoryID).GetIgnoresHiddenPuts()) {
		t.startRestoration(key.DirectoryID, version.User)
	}
}

// appendHistory adds version to the history of key without making it the head.
func (t *nameTable) appendHistory(key namespace.Key, version *api.Entry) {
	record := t.getName(key)
	record.LastVersionNumber++
	version.VersionNumber, version.CommitTime = record.LastVersionNumber, t.command.Time
	version.Position = t.shard.FeedPosition + 1
	t.putRecord(joinKey(prefixName, key), record)
	t.putVersion(key, &api.VersionRecord{Version: version, NeverHead: true})
}

func (t *nameTable) putVersion(key namespace.Key, record *api.VersionRecord) {
	t.putRecord(formatVersionKey(key, record.Version.VersionNumber), record)
}

func (t *nameTable) setAnnounced(key namespace.Key, isAnnounced bool) *api.NameRecord {
	t.result.HasAnnouncement = t.result.HasAnnouncement || isAnnounced
	earlier := t.findChange(key)
	isOnlyAnnouncement := earlier == nil || earlier.isOnlyAnnouncement
	updated := t.updateHead(key, func(record *api.NameRecord) {
		// A deletion keeps its order among the versions of other names. A replica without control version 6 would not store that.
		if head := record.Head; head.Inode == nil && head.User != nil && t.shard.HasNtfsFolding {
			head.FirstPosition = getFirstPosition(head)
		}
		record.Head.Announced = isAnnounced
	})
	t.findChange(key).isOnlyAnnouncement = isOnlyAnnouncement
	return updated
}

// clearUnusedAnnouncement keeps the mark of a locked name, and of an absent name with a lease.
func (t *nameTable) clearUnusedAnnouncement(key namespace.Key) {
	head := t.getName(key).Head
	if !head.Announced || t.isLocked(key) {
		return
	}
	if _, isHeld := t.GetLease(key); head.Inode != nil || !isHeld {
		t.setAnnounced(key, false)
	}
}

// runBehindBarrier runs work as a trial. If work needs an announcement that has not passed the
// barrier, it is reverted, the names are announced instead, and the returned function is nil.
func (t *nameTable) runBehindBarrier(work func()) (revert func()) {
	revert = t.runTrial(work)
	unannounced := slices.DeleteFunc(slices.Clone(t.changes), func(name *nameChange) bool {
		return !name.needsAnnouncement() || name.before.Announced && name.before.Position <= t.command.BarrierPosition
	})
	if len(unannounced) == 0 {
		return revert
	}
	revert()
	for _, name := range unannounced {
		if !name.before.Announced {
			t.setAnnounced(name.key, true)
		}
		t.result.Announced = append(t.result.Announced, name.key.Encode())
	}
	return nil
}

// publishChanges appends the entry's changes to the feed and drops the oldest records above the limit.
func (t *nameTable) publishChanges() {
	if len(t.changes) == 0 {
		return
	}
	t.result.Feed = &api.FeedRecord{}
	hasDirectorySet := slices.ContainsFunc(t.groupMutations, func(m *api.Mutation) bool { return m.DocumentRoot != nil || m.SharedSet != nil })
	for _, name := range t.changes {
		if t.result.Feed.Entries = append(t.result.Feed.Entries, name.after); !name.isOnlyAnnouncement {
			t.result.PreviousHeads = append(t.result.PreviousHeads, PreviousHead{Entry: name.before, IsMoved: name.directoryDestination != nil, HasDirectorySet: hasDirectorySet})
		}
	}
	t.shard.FeedPosition++
	t.shard.FeedBytes += uint64(proto.Size(t.result.Feed))
	t.putRecord(joinNumber(prefixFeed, t.shard.FeedPosition), t.result.Feed)
	for t.shard.FeedBytes > t.machine.FeedBytes && t.shard.FeedStart+1 < t.shard.FeedPosition {
		t.shard.FeedStart++
		oldestKey := joinNumber(prefixFeed, t.shard.FeedStart)
		oldest, _ := t.store.Get(oldestKey)
		t.shard.FeedBytes -= uint64(len(oldest))
		t.deleteKey(oldestKey)
	}
}

// runTrial runs work as the first step of a command, and returns a function that reverts it.
func (t *nameTable) runTrial(work func()) (revert func()) {
	lastFence := t.shard.LastFence
	revertWrites := t.store.recordWrites(work)
	return func() {
		revertWrites()
		t.shard.LastFence, t.changes, t.changesByKey, t.result.Events = lastFence, nil, nil, nil
	}
}

func (t *nameTable) getCurrentEntry(key namespace.Key) *api.Entry {
	if name := t.changesByKey[key]; name != nil {
		return name.after
	}
	return completeEntry(key, t.getName(key).Head, t.shard.FeedPosition)
}

// writeHubVersion writes a head that the hub has decided on, under the current fence of key or else a new one.
func (t *nameTable) writeHubVersion(key namespace.Key, version *api.Entry) {
	if held, isHeld := lease.Find(t, key); isHeld {
		version.Fence = held.Fence
	} else {
		version.Fence = t.AllocateFence()
	}
	t.writeHead(key, version)
}
