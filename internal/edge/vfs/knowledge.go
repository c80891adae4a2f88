package vfs

import (
	"bytes"
	"cmp"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/provenance"
	"leasefs/internal/edge/replica"
	"leasefs/internal/storage/kv"
)

// This file stores the records of package provenance. Nothing waits until they are durable.

const (
	serviceClockKey = replica.PrefixUser + "service-clock"
	// knowledgeRetentionHours is measured by the service clock.
	knowledgeRetentionHours = 90 * 24
	// lostKnowledgeHours is how long after a takeover out of sync or a reconnect an editor may still hold a version whose record is lost.
	lostKnowledgeHours    = 7 * 24
	knowledgeSweepRecords = 256
	maxLastTemporaries    = 16384
	maxFormerPaths        = 16
	// minPrunedClients is the number of clients from which a record is checked for ended ones before it gets another.
	minPrunedClients = 4
)

type knowledgeTable struct {
	stampTerm, stampSequence uint64
	serviceClock             *api.ServiceClock
	serviceHourStart         time.Duration
	clientHandles            map[clientPath][]*handle
	loadedSets               map[documentID][]*loadedSet
	lastTemporaries          *simplelru.LRU[clientDirectory, namespace.Key]
	renameSources            *simplelru.LRU[userFile, renameSource]
	deletedPaths             deletedPathSweep
}

type clientDirectory struct {
	uid         uint32
	client      filesystem.ClientID
	directoryID string
}

// clientPath identifies one client's use of one path.
type clientPath struct {
	recordKey string
	client    filesystem.ClientID
}

func (fs *FileSystem) initKnowledge() {
	fs.knowledge = knowledgeTable{
		stampTerm: fs.scheduler.Uint64(), clientHandles: map[clientPath][]*handle{}, loadedSets: map[documentID][]*loadedSet{}, serviceHourStart: fs.now(),
		serviceClock: cmp.Or(replica.Load[api.ServiceClock](fs.primaryTerm, serviceClockKey), &api.ServiceClock{}),
	}
	fs.knowledge.lastTemporaries, _ = simplelru.NewLRU[clientDirectory, namespace.Key](maxLastTemporaries, nil) // fails only for a size below 1
	fs.knowledge.renameSources, _ = simplelru.NewLRU[userFile, renameSource](maxRenameSources, nil)
	for _, shard := range fs.shards {
		stored := replica.Load[api.OutageRecord](fs.primaryTerm, formatOutagesKey(replica.PrefixUser, shard))
		if stored == nil { // format 3
			stored = replica.Load[api.OutageRecord](fs.primaryTerm, formatOutagesKey(replica.PrefixLease, shard))
		}
		shard.outages = provenance.NewOutages(stored, shard.Cursor)
	}
	// A takeover out of sync drops the lease records, and lacks the latest records of this file.
	if clock := fs.knowledge.serviceClock; fs.primaryTerm.State().Epoch > 1 && !slices.ContainsFunc(fs.shards, func(s *shard) bool { return s.lastGeneration > 0 }) {
		clock.IncompleteUntilHour = clock.GetHours() + lostKnowledgeHours
		fs.primaryTerm.Apply(replica.NewRecord(serviceClockKey, clock))
	}
}

// mayLackKnowledge reports whether a takeover may have lost the record of a version that an editor still holds.
func (fs *FileSystem) mayLackKnowledge() bool {
	return fs.knowledge.serviceClock.GetHours() < fs.knowledge.serviceClock.GetIncompleteUntilHour()
}

// shareLoad precedes an update of record for a save by client; see provenance.Record.ShareLoad.
func (fs *FileSystem) shareLoad(record provenance.Record, client filesystem.ClientID, isRemote bool) {
	if hour := fs.knowledge.serviceClock.GetHours(); isRemote {
		record.ShareLoad(uint64(client), hour, (hour/24+1)*24+lostKnowledgeHours)
	}
}

func formatOutagesKey(prefix string, shard *shard) string {
	return fmt.Sprintf("%soutages/%d", prefix, shard.index)
}

// noteContact records the feed position of a renewal.
func (fs *FileSystem) noteContact(shard *shard, position uint64) {
	if shard.outages.NoteContact(position) {
		fs.primaryTerm.Apply(replica.NewRecord(formatOutagesKey(replica.PrefixUser, shard), shard.outages.Encode()))
	}
}

func (fs *FileSystem) newStamp() *api.Stamp {
	fs.knowledge.stampSequence++
	return &api.Stamp{Term: fs.knowledge.stampTerm, Sequence: fs.knowledge.stampSequence}
}

func formatKnowledgeKey(uid uint32, filePath string) string {
	return replica.PrefixKnowledge + identifier.Derive(strconv.FormatUint(uint64(uid), 10), namespace.FoldName(filePath))
}

// knowledgeKeys locates a user's record of a name.
type knowledgeKeys struct {
	uid               uint32
	directoryID, name string
	// prefixes are the paths of the directory, with a final slash, the present one first.
	prefixes []string
}

func (k knowledgeKeys) formatKey(index int) string {
	return formatKnowledgeKey(k.uid, k.prefixes[index]+k.name)
}

// listKnowledgeKeys returns the keys under which a user may have a record of a name.
// A program whose working directory is moved reaches the name under a new path.
func listKnowledgeKeys(uid uint32, directory *node, name string) knowledgeKeys {
	directory.recordPath()
	return knowledgeKeys{uid, directory.inode.GetFileId(), name, slices.Clone(directory.knownPaths)}
}

// newKnowledgeKeys returns the keys of the file at key under paths, which differ only in their directories.
func newKnowledgeKeys(uid uint32, key namespace.Key, paths ...string) knowledgeKeys {
	keys := knowledgeKeys{uid: uid, directoryID: key.DirectoryID, name: key.Name}
	for _, filePath := range paths {
		prefix, _ := path.Split(filePath)
		keys.prefixes = append(keys.prefixes, prefix)
	}
	return keys
}

// recordPath puts the present path of a directory first in knownPaths.
func (n *node) recordPath() {
	if prefix := n.joinPath(""); len(n.knownPaths) == 0 || n.knownPaths[0] != prefix {
		former := slices.DeleteFunc(n.knownPaths, func(other string) bool { return other == prefix })
		n.knownPaths = slices.Insert(former[:min(len(former), maxFormerPaths)], 0, prefix)
	}
}

// findKnowledge returns the first record of keys that applies to their file, and its encoding.
func (fs *FileSystem) findKnowledge(keys knowledgeKeys) (replica.Record, provenance.Record) {
	if stored, record := fs.loadKnowledge(keys.formatKey(0)); stored.Key != "" {
		if fs.mergeRenamedKnowledge(keys, record) {
			stored = replica.NewRecord(stored.Key, record.KnowledgeRecord)
		}
		return stored, record
	}
	keys = fs.addRecordedPaths(keys)
	for index := 1; index < len(keys.prefixes); index++ {
		if stored, record := fs.loadKnowledge(keys.formatKey(index)); stored.Key != "" {
			if record = record.SelectMoved(keys.directoryID, fs.findDirectoryID(keys.prefixes[index])); !record.IsEmpty() {
				return replica.NewRecord(stored.Key, record.KnowledgeRecord), record
			}
		}
	}
	if record := fs.findRenamedKnowledge(keys); !record.IsEmpty() {
		return replica.NewRecord(keys.formatKey(0), record.KnowledgeRecord), record
	}
	return replica.Record{}, provenance.NewRecord(nil)
}

// loadKnowledge does not need the mutex.
func (fs *FileSystem) loadKnowledge(key string) (replica.Record, provenance.Record) {
	if stored, isFound := fs.primaryTerm.Get(key); isFound {
		return stored, provenance.NewRecord(replica.Decode[api.KnowledgeRecord](stored))
	}
	return replica.Record{}, provenance.NewRecord(nil)
}

// findDirectoryID returns the ID of the directory at prefix, or "" if the office knows none.
func (fs *FileSystem) findDirectoryID(prefix string) string {
	directoryID := namespace.RootID
	for name := range strings.SplitSeq(strings.TrimSuffix(prefix, "/"), "/") {
		inode := fs.getLiveInode(namespace.NewKey(directoryID, name))
		if !isDirectory(inode) {
			return ""
		}
		directoryID = inode.GetFileId()
	}
	return directoryID
}

// preloadKnowledge blocks to bring the caller's records of a name into memory, and to drop its ended clients.
func (fs *FileSystem) preloadKnowledge(op *operation, directory *node, name string) error {
	keys, changeKeys := listKnowledgeKeys(op.UID, directory, name), []string{formatDeletedPathKey(directory.joinPath(name))}
	formerNames := fs.findDocument(keys).GetFormerNames()
	logKey := getLogKey(namespace.Key{DirectoryID: directory.inode.GetFileId(), Name: name})
	var ended []provenance.ClientID
	for _, ancestor := range directory.listAncestors() {
		changeKeys = append(changeKeys, prefixMovedDirectory+ancestor.inode.GetFileId())
	}
	err := fs.runUnlocked(func() error {
		if op.user != nil {
			for _, key := range changeKeys {
				fs.primaryTerm.Get(key)
			}
			fs.catalog.Preload(logKey) // for findOutdatedLogID
		}
		keys := fs.addRecordedPaths(keys)
		_, record := fs.loadKnowledge(keys.formatKey(0))
		for index := 1; index < len(keys.prefixes) && record.IsEmpty(); index++ {
			fs.primaryTerm.Get(keys.formatKey(index))
		}
		for index := 0; index < len(formerNames) && record.IsEmpty(); index++ {
			fs.loadFormerKnowledge(op.UID, formerNames[index])
		}
		if len(record.GetClients()) < minPrunedClients || fs.config.IsClientRunning == nil || record.HasClient(uint64(op.Client)) {
			return nil
		}
		for _, known := range record.GetClients() {
			if !fs.config.IsClientRunning(filesystem.ClientID(known.GetClient())) {
				ended = append(ended, known.GetClient())
			}
		}
		return nil
	})
	if err == nil && len(ended) > 0 {
		fs.updateKnowledge(op.UID, directory, name, func(record provenance.Record) {
			for _, client := range ended {
				record.DropClient(client)
			}
		})
	}
	return err
}

// preloadNodeKnowledge is preloadNode, and preloadKnowledge for the name of a file.
func (fs *FileSystem) preloadNodeKnowledge(op *operation, id filesystem.NodeID) error {
	if err := fs.preloadNode(fs.nodes[id]); err != nil {
		return err
	}
	if opened := fs.nodes[id]; opened != nil && opened.link != linkHistoric && !isDirectory(opened.inode) {
		return fs.preloadKnowledge(op, opened.parent, opened.key.Name)
	}
	return nil
}

// updateKnowledge stores what update leaves of a user's record of a name, and returns the write that undoes it.
func (fs *FileSystem) updateKnowledge(uid uint32, directory *node, name string, update func(provenance.Record)) (former replica.Record) {
	return fs.updateRecord(listKnowledgeKeys(uid, directory, name), update)
}

// updateRecord is updateKnowledge for the record of keys.
func (fs *FileSystem) updateRecord(keys knowledgeKeys, update func(provenance.Record)) (former replica.Record) {
	return fs.storeRecordUpdate(keys, false, update)
}

// storeRecordUpdate is updateRecord with a value for replica.Record.KeepsStamp.
func (fs *FileSystem) storeRecordUpdate(keys knowledgeKeys, keepsStamp bool, update func(provenance.Record)) (former replica.Record) {
	stored, record := fs.findKnowledge(keys)
	former = replica.Record{Key: keys.formatKey(0), Value: stored.Value, Delete: stored.Key == ""}
	record.SetDirectory(keys.directoryID)
	setDocument(record, fs.findDocument(keys))
	if update(record); record.IsEmpty() {
		if stored.Key == former.Key {
			fs.primaryTerm.Apply(replica.NewDeletion(stored.Key))
		}
		return former
	}
	record.ServiceHour = fs.knowledge.serviceClock.GetHours() / 24 * 24 // an unchanged record is renewed once a day
	// A pair that re-forms merges only the records that were written while it was split, so a machine alone writes each that it uses.
	next, isAlone := replica.NewRecord(former.Key, record.KnowledgeRecord), fs.primaryTerm.State().Mode == replica.ModeAlone
	if next.KeepsStamp = keepsStamp; next.Key != stored.Key || !bytes.Equal(next.Value, stored.Value) || isAlone {
		fs.primaryTerm.Apply(append(fs.listRecordedPathWrites(keys, record.GetServiceHour()), next)...)
	}
	return former
}

// sweepKnowledge blocks. It advances the service clock, and deletes the expired records among a few from a random key on.
func (fs *FileSystem) sweepKnowledge() {
	if table := &fs.knowledge; fs.now()-table.serviceHourStart >= time.Hour {
		table.serviceClock.Hours, table.serviceHourStart = table.serviceClock.GetHours()+1, fs.now()
		fs.primaryTerm.Apply(replica.NewRecord(serviceClockKey, table.serviceClock))
	}
	fs.knowledge.deletedPaths.isEmpty = false // a pair that re-forms adopts records
	fs.requestDeletedPathSweep()
	fs.sweepDirectoryRecords(prefixMovedDirectory, deletedPathRetentionHours)
	fs.sweepDirectoryRecords(prefixRecordedPaths, knowledgeRetentionHours)
	hours := fs.knowledge.serviceClock.GetHours()
	if hours <= knowledgeRetentionHours {
		return
	}
	var deletions []replica.Record
	start, visitedCount := replica.PrefixKnowledge+fs.generateID(), 0
	err := fs.runUnlocked(func() error {
		fs.primaryTerm.Scan(start, kv.ComputePrefixEnd(replica.PrefixKnowledge), func(record replica.Record) bool {
			if replica.Decode[api.KnowledgeRecord](record).GetServiceHour()+knowledgeRetentionHours < hours {
				deletions = append(deletions, replica.NewDeletion(record.Key))
			}
			visitedCount++
			return visitedCount < knowledgeSweepRecords
		})
		return nil
	})
	if err == nil && len(deletions) > 0 {
		fs.primaryTerm.Apply(deletions...)
	}
}
