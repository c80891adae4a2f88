package state

import (
	"encoding/binary"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/storage/kv"
)

// Invariant: the space counters equal the sum of measureRecord over the heads and versions before ShardRecord.space_cursor.

const (
	// maxRebuiltRecords keeps a log entry of the rebuild short, because commits wait behind it.
	maxRebuiltRecords = 1024
	// maxPageCounters bounds a CounterPage to about 1 MiB.
	maxPageCounters = 2048
)

// AddUsage adds factor times usage, which may be nil, to sum.
func AddUsage(sum, usage *api.SpaceUsage, factor int64) {
	sum.CurrentCount += factor * usage.GetCurrentCount()
	sum.CurrentBytes += factor * usage.GetCurrentBytes()
	sum.HistoricalCount += factor * usage.GetHistoricalCount()
	sum.HistoricalBytes += factor * usage.GetHistoricalBytes()
}

func isHeadKey(storedKey string) bool { return storedKey[:1] == prefixName }

// decodeStoredEntry returns the entry in a record under prefixName or prefixVersion.
func decodeStoredEntry(storedKey string, value []byte) *api.Entry {
	if isHeadKey(storedKey) {
		return decodeRecord[api.NameRecord](storedKey, value).Head
	}
	return decodeRecord[api.VersionRecord](storedKey, value).Version
}

// splitStoredKey returns the name of a head or a version, and the number of a version.
func splitStoredKey(storedKey string) (key namespace.Key, versionNumber uint64) {
	if isHeadKey(storedKey) {
		return splitKey(prefixName, storedKey), 0
	}
	numberIndex := len(storedKey) - 8
	return splitKey(prefixVersion, storedKey[:numberIndex]), ^binary.BigEndian.Uint64([]byte(storedKey[numberIndex:]))
}

// versionTracker is a Store that remembers the heads and versions that a log entry overwrites, whichever component does so.
type versionTracker struct {
	Store
	overwritten map[string]*api.Entry // by stored key; nil for a new key
}

func (t *versionTracker) Set(key string, value []byte) {
	t.trackWrite(key)
	t.Store.Set(key, value)
}

func (t *versionTracker) Delete(key string) {
	t.trackWrite(key)
	t.Store.Delete(key)
}

func (t *versionTracker) trackWrite(storedKey string) {
	if _, isTracked := t.overwritten[storedKey]; isTracked || !isHeadKey(storedKey) && storedKey[:1] != prefixVersion {
		return
	}
	if t.overwritten == nil {
		t.overwritten = map[string]*api.Entry{}
	}
	t.overwritten[storedKey] = t.readEntry(storedKey)
}

func (t *versionTracker) readEntry(storedKey string) *api.Entry {
	if value, isFound := t.Get(storedKey); isFound {
		return decodeStoredEntry(storedKey, value)
	}
	return nil
}

// measureRecord returns what a head or a version adds to the counter at counterKey, or nil. A version adds nothing
// if the next one has its contents or has renamed it, so a change of attributes or of the name takes no space.
func measureRecord(storedKey string, getEntry func(storedKey string) *api.Entry) (counterKey string, usage *api.SpaceUsage) {
	entry := getEntry(storedKey)
	inode := entry.GetInode()
	if inode == nil {
		return "", nil
	}
	key, versionNumber := splitStoredKey(storedKey)
	if counterKey = joinParts(prefixSpace, key.DirectoryID); namespace.IsDirectory(inode) {
		counterKey = joinParts(counterKey, inode.FileId)
	} else if !isHeadKey(storedKey) {
		next := getEntry(joinKey(prefixName, key))
		if next.GetVersionNumber() != versionNumber+1 {
			next = getEntry(formatVersionKey(key, versionNumber+1))
		}
		if next.GetRenamedTo() != nil || inode.ContentId != "" && next.GetInode().GetContentId() == inode.ContentId {
			return "", nil
		}
	}
	size := int64(inode.Content.GetSize())
	if isHeadKey(storedKey) && (!entry.Hidden || namespace.IsDirectory(inode)) {
		return counterKey, &api.SpaceUsage{CurrentCount: 1, CurrentBytes: size}
	}
	return counterKey, &api.SpaceUsage{HistoricalCount: 1, HistoricalBytes: size}
}

// spaceCounter maintains the counters of each directory's own entries.
type spaceCounter struct {
	*change
	tracker *versionTracker

	entries map[string]*api.Entry      // by stored key, after the log entry
	deltas  map[string]*api.SpaceUsage // by counter key
}

// updateCounters follows all other writes of heads and versions in the log entry.
func (s *spaceCounter) updateCounters() {
	if !s.shard.HasNtfsFolding { // a replica of format 5 may still apply this log
		return
	}
	isStarting := !s.shard.HasSpaceCounters
	if isStarting {
		s.shard.HasSpaceCounters, s.shard.SpaceCursor = true, []byte(prefixName)
	}
	s.entries, s.deltas = map[string]*api.Entry{}, map[string]*api.SpaceUsage{}
	for storedKey := range s.listAffectedKeys() {
		if len(s.shard.SpaceCursor) == 0 || storedKey < string(s.shard.SpaceCursor) {
			s.addRecord(storedKey, s.getPreviousEntry, -1)
			s.addRecord(storedKey, s.getEntry, 1)
		}
	}
	if isStarting || s.command.GetCheckpoint() != nil { // the leader proposes checkpoints until the rebuild has ended
		s.continueRebuild()
	}
	for _, counterKey := range slices.Sorted(maps.Keys(s.deltas)) {
		counter := s.deltas[counterKey]
		if proto.Size(counter) == 0 {
			continue
		}
		if AddUsage(counter, getRecord[api.SpaceUsage](s.View, counterKey), 1); proto.Size(counter) == 0 {
			s.deleteKey(counterKey)
		} else {
			s.putRecord(counterKey, counter)
		}
	}
}

// listAffectedKeys returns the written records, and the versions that precede them.
func (s *spaceCounter) listAffectedKeys() map[string]bool {
	storedKeys := map[string]bool{}
	for storedKey, previous := range s.tracker.overwritten {
		storedKeys[storedKey] = true
		key, versionNumber := splitStoredKey(storedKey)
		numbers := []uint64{versionNumber}
		if isHeadKey(storedKey) {
			numbers = []uint64{previous.GetVersionNumber(), s.getEntry(storedKey).GetVersionNumber()}
		}
		for _, number := range numbers {
			if number > 1 {
				storedKeys[formatVersionKey(key, number-1)] = true
			}
		}
	}
	return storedKeys
}

func (s *spaceCounter) getEntry(storedKey string) *api.Entry {
	entry, isCached := s.entries[storedKey]
	if !isCached {
		entry = s.tracker.readEntry(storedKey)
		s.entries[storedKey] = entry
	}
	return entry
}

func (s *spaceCounter) getPreviousEntry(storedKey string) *api.Entry {
	if entry, isOverwritten := s.tracker.overwritten[storedKey]; isOverwritten {
		return entry
	}
	return s.getEntry(storedKey)
}

func (s *spaceCounter) addRecord(storedKey string, getEntry func(string) *api.Entry, factor int64) {
	if counterKey, usage := measureRecord(storedKey, getEntry); usage != nil {
		if s.deltas[counterKey] == nil {
			s.deltas[counterKey] = &api.SpaceUsage{}
		}
		AddUsage(s.deltas[counterKey], usage, factor)
	}
}

// continueRebuild counts one page of the heads, and after their last page one of the versions.
func (s *spaceCounter) continueRebuild() {
	for len(s.shard.SpaceCursor) > 0 {
		var storedKeys []string
		prefix := string(s.shard.SpaceCursor[:1])
		s.shard.SpaceCursor = s.scanPage(prefix, s.shard.SpaceCursor, func(storedKey string, value []byte) bool {
			storedKeys, s.entries[storedKey] = append(storedKeys, storedKey), decodeStoredEntry(storedKey, value)
			return len(storedKeys) == maxRebuiltRecords
		})
		for _, storedKey := range storedKeys {
			s.addRecord(storedKey, s.getEntry, 1)
		}
		if s.shard.SpaceCursor != nil || prefix == prefixVersion {
			return
		}
		s.shard.SpaceCursor = []byte(prefixVersion)
	}
}

// ReadCounters answers a prefix of queries. It reads no head and no version.
func (v RetentionView) ReadCounters(queries []*api.CounterQuery) *api.CounterPage {
	shard := v.getShard()
	page := &api.CounterPage{IsRebuilding: !shard.HasSpaceCounters || len(shard.SpaceCursor) > 0}
	for remainingCount := maxPageCounters; remainingCount > 0 && len(page.Directories) < len(queries); {
		query, counters := queries[len(page.Directories)], &api.DirectoryCounters{}
		page.Directories = append(page.Directories, counters)
		if query.FormerParentId != "" && v.GetRemoval(query.DirectoryId).GetKey().GetDirectoryId() != query.FormerParentId {
			continue
		}
		prefix := joinParts(prefixSpace, query.DirectoryId)
		v.reader.Scan(max(prefix, string(query.Cursor)), kv.ComputePrefixEnd(prefix), func(counterKey string, value []byte) bool {
			if remainingCount--; remainingCount < 0 {
				counters.NextCursor = []byte(counterKey)
			} else if counter := decodeRecord[api.SpaceUsage](counterKey, value); counterKey == prefix {
				counters.Files = counter
			} else {
				counters.Subdirectories = append(counters.Subdirectories,
					&api.CountedSubdirectory{DirectoryId: splitKey(prefixSpace, counterKey).Name, IsFormer: counter.CurrentCount == 0})
			}
			return remainingCount >= 0
		})
		for _, subdirectory := range counters.Subdirectories {
			if query.IncludesSpellings && !subdirectory.IsFormer {
				subdirectory.Spelling = v.GetLink(subdirectory.DirectoryId).GetSpelling()
			}
		}
	}
	return page
}
