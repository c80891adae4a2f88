package vfs

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/replica"
)

// This file records the caches that remote clients keep across a reconnect or a failover. No invalidation
// reaches such a cache, so a file that has changed gets another inode number.

const (
	cacheRecordPrefix = replica.PrefixUser + "client-cache/1/" // followed by the CacheID; 1 is the format version
	maxCacheRecords   = 1 << 16
)

type cacheRecord struct {
	*api.ClientCacheRecord
	handles    []filesystem.HandleID // through which invalidations reach the cache
	isDetached bool                  // the client may have handles that the filer does not know
	isOutdated bool                  // it was outdated when a handle was attached again
}

type cacheRecordTable struct {
	recordsByID     *simplelru.LRU[filesystem.CacheID, *cacheRecord]
	recordsByNumber map[uint64]map[*cacheRecord]bool
}

// loadCacheRecords requires the service clock.
func (fs *FileSystem) loadCacheRecords() {
	table := &fs.cacheRecords
	table.recordsByNumber = map[uint64]map[*cacheRecord]bool{}
	table.recordsByID, _ = simplelru.NewLRU(maxCacheRecords, func(id filesystem.CacheID, removed *cacheRecord) { // fails only for a size below 1
		table.unindexRecord(removed)
		fs.primaryTerm.Apply(replica.NewDeletion(cacheRecordPrefix + string(id)))
	})
	var records []replica.Record
	replica.ScanPrefix(fs.primaryTerm, cacheRecordPrefix, func(record replica.Record) { records = append(records, record) })
	for _, stored := range records {
		id, record := filesystem.CacheID(strings.TrimPrefix(stored.Key, cacheRecordPrefix)), &cacheRecord{isDetached: true}
		if table.setRecord(id, record, replica.Decode[api.ClientCacheRecord](stored)); record.GetServiceHour()+knowledgeRetentionHours < fs.knowledge.serviceClock.GetHours() {
			table.recordsByID.Remove(id)
		}
	}
}

func (t *cacheRecordTable) setRecord(id filesystem.CacheID, record *cacheRecord, value *api.ClientCacheRecord) {
	t.unindexRecord(record)
	if record.ClientCacheRecord = value; t.recordsByNumber[value.GetInodeNumber()] == nil {
		t.recordsByNumber[value.GetInodeNumber()] = map[*cacheRecord]bool{}
	}
	t.recordsByNumber[value.GetInodeNumber()][record] = true
	t.recordsByID.Add(id, record)
}

func (t *cacheRecordTable) unindexRecord(record *cacheRecord) {
	number := record.GetInodeNumber()
	if delete(t.recordsByNumber[number], record); len(t.recordsByNumber[number]) == 0 {
		delete(t.recordsByNumber, number)
	}
}

// hasMissedChange reports whether file differs from a cache that no invalidation reaches.
func (r *cacheRecord) hasMissedChange(file *node) bool {
	return r.isDetached && len(r.handles) == 0 &&
		(r.GetInodeNumber() != file.getInodeNumber() || r.GetContentId() != file.inode.GetContentId() || file.hasNewContent)
}

// RecordCache implements filesystem.CacheRecorder.
func (fs *FileSystem) RecordCache(id filesystem.HandleID, cache filesystem.CacheID) (waitDurable func()) {
	var position uint64
	isHandleOutdated := fs.IsOutdated(id)
	_ = fs.runOnHandle(id, func(open *handle) error { // a closed handle fills no cache
		record, isFound := fs.cacheRecords.recordsByID.Get(cache)
		if !isFound {
			record = &cacheRecord{}
		}
		record.isOutdated = record.isOutdated || record.hasMissedChange(open.node)
		open.isInvalidated = open.isInvalidated || record.isOutdated
		if !slices.Contains(record.handles, id) {
			record.handles = append(record.handles, id)
		}
		value := &api.ClientCacheRecord{
			InodeNumber: open.node.getInodeNumber(), ContentId: open.node.inode.GetContentId(), Uid: open.uid, ServiceHour: fs.knowledge.serviceClock.GetHours(),
		}
		if open.node.link != linkHistoric && (!isFound || !isHandleOutdated && !open.isInvalidated && !proto.Equal(value, record.ClientCacheRecord)) {
			fs.cacheRecords.setRecord(cache, record, value)
			position = fs.primaryTerm.Apply(replica.NewRecord(cacheRecordPrefix+string(cache), value))
		}
		return nil
	})
	return func() {
		// Without a standby the wait would include the uploads of earlier saves, and the hub would not store the record.
		if position != 0 && fs.primaryTerm.State().Mode == replica.ModePaired {
			_ = fs.primaryTerm.WaitDurable(position) // a machine that is alone serves reads too
		}
	}
}

// DetachCache implements filesystem.CacheRecorder.
func (fs *FileSystem) DetachCache(id filesystem.HandleID, cache filesystem.CacheID, reason filesystem.DetachReason) {
	_ = fs.runOnHandle(id, func(*handle) error { // fails only after the primary term
		if record, isFound := fs.cacheRecords.recordsByID.Peek(cache); isFound {
			record.handles = slices.DeleteFunc(record.handles, func(other filesystem.HandleID) bool { return other == id })
			record.isDetached = record.isDetached || reason == filesystem.DetachDisconnected
			if reason == filesystem.DetachInvalidated || !record.isDetached && len(record.handles) == 0 {
				fs.cacheRecords.recordsByID.Remove(cache)
			}
		}
		return nil
	})
}

// CheckDetachedCaches implements filesystem.CacheRecorder.
func (fs *FileSystem) CheckDetachedCaches(id filesystem.HandleID) error {
	return fs.run(filesystem.Caller{}, func(*operation) error {
		open := fs.handles[id] // nil for a file that the adapter computes
		if open == nil || fs.cacheRecords.recordsByID.Len() == 0 || open.node.link == linkHistoric {
			return nil
		}
		file := open.node
		outdated := slices.DeleteFunc(slices.Collect(maps.Keys(fs.cacheRecords.recordsByNumber[file.getInodeNumber()])),
			func(record *cacheRecord) bool { return !record.hasMissedChange(file) })
		if len(outdated) == 0 {
			return nil
		}
		if fs.renumberNode(file, 1) {
			return filesystem.ErrStale
		}
		isAttached := slices.ContainsFunc(fs.knowledge.clientHandles[open.path], func(other *handle) bool { return other.cachedReads != nil })
		if open.isWriter() && !isAttached && slices.ContainsFunc(outdated, func(record *cacheRecord) bool { return record.GetUid() == open.uid }) {
			return &filesystem.BusyError{Refusal: &api.Refusal{User: open.user}}
		}
		return nil
	})
}

// RenumberClosedFile implements filesystem.CacheRecorder.
func (fs *FileSystem) RenumberClosedFile(id filesystem.NodeID) (isRenumbered bool) {
	_ = fs.run(filesystem.Caller{}, func(*operation) error { // fails only after the primary term
		if file := fs.nodes[id]; file != nil && file.link != linkHistoric && file.handleCount == 0 {
			isRenumbered = fs.renumberNode(cmp.Or(fs.linkedNodes[file.key], file), 0)
		}
		return nil
	})
	return isRenumbered
}

// RenumberGrownFile implements filesystem.CacheRecorder.
func (fs *FileSystem) RenumberGrownFile(id filesystem.HandleID, hasOtherHandles bool) error {
	return fs.run(filesystem.Caller{}, func(*operation) error {
		switch open := fs.handles[id]; {
		case open == nil || open.node.link == linkHistoric:
			return nil
		case !hasOtherHandles && fs.renumberNode(open.node, 1):
			return filesystem.ErrStale
		case !open.isWriter() && len(open.node.writers) > 0: // the file may have grown again at each further attempt
			return nil
		default:
			return &filesystem.BusyError{Refusal: &api.Refusal{User: open.user}}
		}
	})
}

// renumberNode fails if file has more than ownHandleCount handles, whose share modes and leases Samba has under the present number.
func (fs *FileSystem) renumberNode(file *node, ownHandleCount int) bool {
	// The other half of the table is for inode claims.
	if file.handleCount > ownHandleCount || fs.claimsByNumber[file.getInodeNumber()] != nil || len(fs.fileGenerations) >= maxFileGenerations/2 {
		return false
	}
	for _, open := range fs.handles {
		if open.isRemote && open.node != file && open.node.generation == file.generation && open.node.inode.GetFileId() == file.inode.GetFileId() && open.node.link != linkHistoric {
			return false // an earlier version has the same number
		}
	}
	fs.renumberFile(file.inode.GetFileId())
	file.generation = fs.fileGenerations[file.inode.GetFileId()]
	return true
}
